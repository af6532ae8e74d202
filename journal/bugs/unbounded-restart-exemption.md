# The history check did not judge bundles that a restart had interrupted

- **Found by:** A review of the change that restored coordinator kills to `--full-relay`.
- **Symptom:** An expedited bundle that was on a hop at a restart could be passed by any bulk, on any hop,
  for any time.
- **Cause:** The check left such bundles out, because their retransmission may rightly arrive late.
- **Fix:** Only the bundles that the next hop stored before it may pass, and only until the plan's deadline
  for the repair. The bundle is judged against all other bulk.
- **Wider in one case:** The earlier check excused only what was forwarded before the RESTART record's time, and
  so rejected correct runs. That time is the node's last commit, not its death, and a frame that is sent between
  the two is lost as well. `test_correct_run_reorders_a_bundle_that_was_forwarded_after_the_time_of_a_restart`
  shows such a run. No record has the time of the death, so the check allows one round trip. A bundle of that
  interval which was not lost is excused too, within the same bounds.
- **Cost:** None.
- **Runs:** Seeds 77003 to 77006 pass with `--daemons 3 --full-relay --faults 100 --disk-size 0`. The odd ones
  had five times the usual coordinator kills, 17 each.
- **Test:** `tests/verification/test_history_priority.py`.
