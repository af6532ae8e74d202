# Backlogs that had been refused were accepted, and deadlocked

- **Found by:** an independent test of d1cd419, storage part (`storage10-refused-backlog-now-deadlocks`).
- **Symptom:** Two 100 kB neighbors with 12 x 7,768 B and 12 x 7,911 B for each other delivered none, as in 0.3.0. 4ee862d refused them.
- **Cause:** d1cd419 tried [other fragments](backlogs-exchange-only-last-fragments.md) also for plans in which no bundle could move. They let one move, which
  passes the check, but rarely drain the stores.
- **Fix:** Those fragments are tried only for a plan in which some bundle can move, but no row. The others are refused as in 4ee862d.
- **Failed attempt:** A threshold on the free storage per fragment. Of 50 plans with those fragments, 18 drained, at ratios from 1.02 to 2.0; the rest deadlocked, at 1.01 to 2.28.
- **Comparison:** Of 221 generated pairs, 4ee862d refused 111, which are refused again: one had deadlocked since d1cd419, and two had drained. The other 110 are unchanged.
- **Cost:** The few plans that only those fragments drained are refused. No release delivered a row of them.
- **Test:** `test_backlogs_that_cannot_move_in_their_first_choice_of_fragments_are_refused`.
