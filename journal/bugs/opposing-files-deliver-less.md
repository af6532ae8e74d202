# Opposing files on chains of small stores can deliver less than in 0.3.0

- **Status:** Open.
- **Found by:** a developer's comparison with 8896c97 ([early-link-end-disables-eviction.md](early-link-end-disables-eviction.md)).
- **Symptom:** Of 600 random fault-free chains with relays of 10 to 40 kB, a file of 55 to 97 kB, opposing
  traffic and links that end early, 52 deliver less than in 8896c97, some of them nothing, and 73 deliver more.
  The sum is 6% higher. All pass the audit.
  In 40 of the 52, a link of the path ends in the first half of the plan. Six of the other 12 were traced,
  among them all four that deliver nothing: fragments still move in the last third of the plan, so none is a permanent stall.
- **Causes:** Three earlier fixes each have a cost here. No plain defect was found.

| Change | Effect |
|---|---|
| [Fragments for the route](fragments-near-full-endpoint.md) (f23a777) | A file of nearly a whole store, which 8896c97 never sent, now enters the relays. In one plan it holds 25 of a relay's 40 kB, and an opposing expedited file passes two fragments per contact instead of 14. That is progress, so no eviction starts. |
| [No claims on a hop that accepts bundles](needless-claims.md) (5186d3a) | A hop is overdue a planned round trip later, and reports no distance until then. In one plan the first claim comes after 9,317 s instead of 6,917 s, and a link ends before the file has passed. |
| [No quotas from an overloaded flow](overloaded-quotas.md) (8b85335) | In one plan the relay takes 15 fragments of a bulk file instead of 8, which fills it. The destination declines them while it holds its own small flow, and the relay takes that flow only by eviction. |

Since [one planning rule](../one-planner.md), the third plan gets reservations, and delivers 1 of the 10 small submissions that its test expects. That was not traced anew.

- **Failed attempts,** compared with a813754:

| Attempt | Result |
|---|---|
| Count a neighbor's distance before its hop is overdue, as in 8896c97. | Of the 600 plans, 23 deliver more and 8 less; one falls from 132 kB to nothing. `test_fragments_that_fill_a_relay_pass_an_opposing_flow` fails. |
| Query 15 minutes after the last acceptance, not after the last query. | 6 deliver more and 3 less. 364 digests change. |
| Make a hop overdue without a planned round trip. | Restores 3 of 24 of the worse plans, and undoes part of the second fix. |
| Keep the quotas of an overloaded flow. | Mostly restores 5 of those 24, and undoes the third fix. |

- **Tests:** `tests/protocol/test_opposing_files.py` (expected failures; 8896c97 passes them).
