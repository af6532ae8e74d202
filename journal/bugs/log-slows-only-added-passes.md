# With a log of the past, only added passes got the log's shortfall

- **Cases:** `v-samples-log-slows-only-added-passes`, a regression from 0.5.0.
- **Found by:** an independent test of e2cad0ca and f5cfa1c6.
- **Symptom:** An option that moved a pass earlier ranked below doing nothing, because only its pass ran at half the rate.
- **Cause:** Planned time after a log had its planned values, but added time got the link's median.
- **Fix:** `has_log_ended` decides for both.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/scenario/test_change_order.py`, `test_log_of_the_past_slows_neither_planned_nor_added_passes`.
- **Gap:** A change before the log's end still slowed a pass after it (an independent test, `log-slows-earlier-added-pass`). The added pass's
  own start now decides too.
