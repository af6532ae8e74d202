# The margin depended on `--jobs`

- **Cases:** `answers-margin-depends-on-jobs`.
- **Found by:** an independent test of 8896c97, answers part.
- **Symptom:** One scenario had a margin of 0.46 with one job, and 0.24 with two.
- **Cause:** Spare workers probed more loads per round, and delivery is not monotonic in the load.
- **Fix:** Each round probes one load per variant.
- **Failed attempts:** None.
- **Cost:** With more workers than seeds times variants, some are idle.
- **Test:** `test_margin_does_not_depend_on_the_job_count`.
