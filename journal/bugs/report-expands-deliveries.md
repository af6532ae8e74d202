# The meters expanded all delivered ranges at once

- **Case:** `scale-report-expands-deliveries`.
- **Found by:** an independent test of aabbd0fe, scale part.
- **Symptom:** If anything was missed, `report` took about 125 B of memory per delivered submission.
- **Cause:** `OutcomeMeter` expanded a whole batch of records. `FirstMissMeter` and `CancelledSubmissions` kept a key per submission.
- **Fix:** The first expands 65,536 submissions at a time, and the others keep ranges. [Figures](../linear-costs.md).
- **Test:** `test_memory_of_the_meter_does_not_grow_with_the_delivered_submissions` in `tests/replay/test_scaling.py`.
