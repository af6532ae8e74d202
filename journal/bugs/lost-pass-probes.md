# Repairing one lost pass took six passes

- **Found by:** an independent test of 8896c97, replay part. Cases:
  `replay-known-k14-lost-pass-takes-six-passes`.
- **Symptom:** With passes shorter than the round trip, 3 of 25 bundles arrived within five more passes.
- **Cause:** One checkpoint probed, its answer released the other checkpoints, and their reports released the
  data: three round trips of two passes each.
- **Fix:** If the answer to a probe is due after the end of its pass, all overdue requests are resent with it.
  The repair takes two round trips, which is four passes here.
- **Cost:** During an outage on such a link, one segment per open block and round trip is wasted, and each
  block uses up its retries. It also caused [resent-checkpoints-fill-store.md](resent-checkpoints-fill-store.md).
- **Test:** `test_lost_pass_that_is_shorter_than_the_round_trip_takes_two_round_trips` in
  `tests/protocol/test_stalls.py`.
