# A run that was closing lost its result when its stores were discarded

- **Cases:** `operator-upgrade-at-plan-end-discards-result`.
- **Found by:** an independent tester of 8896c97, operator part.
- **Symptom:** An unpaced run of 0.1.0 that was killed as its nodes closed was resumed with 4 to 742
  of 4,000 bundles, as a stopped run.
- **Cause:** A store without a usable frame log was discarded with its plan time, so the pending
  stop closed the recomputed nodes at once. 0.1.0 also does not record whether nodes close for a
  stop or for the plan's end.
- **Fix:** A stop waits until the nodes have reached the time of each discarded store. An unpaced
  run that 0.1.0 has told to close counts as finished.
- **Failed attempts:** None.
- **Cost:** A run that was really stopped under 0.1.0, but not collected, replays its whole plan.
- **Test:** `test_stopped_run_without_frame_logs_is_recomputed_up_to_its_stores` and
  `test_run_that_release_0_1_0_has_told_to_close_reaches_the_end_again`.
