# Open: a cancellation shortly after an increase of a link's rate cuts the segment in progress

- **Found by:** an independent test of [the cancellation at a rate step](cancellation-at-rate-step.md). 25340c81 has it too.
- **Symptom:** A pass has 1 kbit/s and a shorter delay from 599.9 s, and 100 kbit/s from 600 s. A change cancels it at 601 s. The audit reports `link.outside_plan`,
  although the run is valid. One of 243 random plans with steps near a change failed.
- **Likely cause:** `_compute_link_times` omits the rows that end before the change. The segment in progress began in one of them, at its lower rate.
- **Expected failure:** `test_cancellation_after_a_rate_increase_keeps_the_segment_in_progress[601]` in `tests/scenario/test_unchanged_past.py`.
