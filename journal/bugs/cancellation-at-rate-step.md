# A cancellation at a decrease of a link's rate cut the segment in progress

- **Found by:** an independent test, changes part. 25340c81 has it too.
- **Symptom:** A pass drops from 100 to 10 kbit/s at 600 s, and a change cancels it at that time. The audit reports `link.outside_plan`, although the run is valid.
  An announced outage, and a decrease of the actual rate within one segment's airtime of the change, have the same effect.
- **Cause:** `_compute_link_times` uses only the rate just before the change. The segment continues at the lower rate, beyond `Branch.link_times`.
- **Fix:** It takes the least rate of the adjacent rows that the segment spans, as the transmitter does. A first attempt summed their volumes, and failed 50 ms before the step.
- **Test:** `test_cancellation_at_a_rate_step_keeps_the_segment_in_progress` in `tests/scenario/test_unchanged_past.py`.
