# Open: time or memory grows faster than the work, or exceeds the estimate

Found by an independent test of aabbd0fe, scale part. No fix has been attempted.

## `scale-plan-updates-exceed-estimates`

- **Symptom:** `check` prints the same estimates for any number of `[[plan_updates]]`. With 40, a run needed 4.0 GB of memory instead of
  1.25 GB.
- **Cause:** `ResourceModel` never sees the revisions, each of which has whole contact and routing tables.
- **Expected failure:** `test_disk_estimate_covers_the_input_of_plan_updates` in `tests/scenario/test_open_scaling_bugs.py`. It covers the
  disk, but not the memory.

## `scale-report-expands-deliveries`

- **Symptom:** If anything was missed, `report` takes about 125 B of memory per delivered submission.
- **Cause:** `OutcomeMeter._add_deliveries` expands all ranges of a batch at once.
- **Expected failure:** `test_memory_of_the_meter_does_not_grow_with_the_delivered_submissions` in `tests/replay/test_open_scaling_bugs.py`.

## `scale-changes-load-quadratically`

- **Symptom:** Loading takes time quadratic in the `[[changes]]` that cancel passes.
- **Cause:** Each change overlays the contact tables of all earlier revisions, in `merge_revisions`.
- **Expected failure:** `test_loading_overlays_tables_linearly_in_the_cancellations` in `tests/scenario/test_open_scaling_bugs.py`.

## `scale-sweep-dispatch-quadratic`

- **Symptom:** A `sweep` of 100,000 replays dispatches about 15 per second.
- **Cause:** `TrialRunner.run_trials` and `_submit_trials` scan the whole batch after each trial.
- **Expected failure:** `test_dispatch_of_a_batch_is_linear_in_its_trials` in `tests/replay/test_open_scaling_bugs.py`.

## `scale-product-rules-rescan-names`

- **Symptom:** An option that names 100 of 100,000 products takes 120 s instead of 7 s.
- **Cause:** `_match_rows` decodes and matches all names for each rule, in several passes.
- **Expected failure:** `test_rules_with_exact_names_do_not_each_decode_all_names` in `tests/scenario/test_open_scaling_bugs.py`.
