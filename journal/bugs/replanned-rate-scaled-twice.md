# `add_contacts` over a planned pass scaled the rate that `actual_contacts` records

- **Cases:** `v-samples-replanned-rate-reduced-twice`, a regression from 0.5.0.
- **Found by:** an independent test of e2cad0ca.
- **Symptom:** An option that corrected a planned 2 Mbit/s to the recorded 1 Mbit/s ran at 0.5 Mbit/s.
- **Cause:** The ratio of the recorded to the old planned rate was applied to the new rate. The light time was shifted likewise.
- **Fix:** A recorded value that departs from the plan remains as it is. One that equals the plan follows the new row, as in 0.5.0. Otherwise no option could change a rate beside a file that records only outages.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/scenario/test_change_order.py`, `test_replanned_pass_keeps_its_recorded_values`.
