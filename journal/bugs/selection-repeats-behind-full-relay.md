# A fast link into a full relay repeated the selection of products every few seconds

- **Found by:** an independent test of aabbd0fe, protocol part (`protocol-selection-repeats-behind-full-relay`).
- **Symptom:** A Gbit/s link into a full relay slowed the replay of an overloaded plan 10 to 100 times. It was a regression from 0.4.0.
- **Cause:** Each new plan of the queue requested a selection, which lists the whole backlog. Selections were spaced by the time in which the first hop could
  carry 1/32 of it. That was under a second, but the backlog left at the relay's rate.
- **Fix:** A selection that finds no excess computes until when the links cannot lose enough airtime for one of 1/32 of the backlog. A queue with a full next hop
  requests none before then, unless that much has been queued since, or an outage begins. Other queues decide as before.
- **Rejected on paper:** Waiting until 1/32 of the backlog has left. If the relay stays full during the last pass, the airtime shrinks while nothing leaves.
- **Test:** `test_fast_link_into_a_full_relay_does_not_repeat_the_selection`: 103 selections at the source instead of 185. The backlog's growth causes those that remain.
