# After `tune --duration`, `sized.toml` had a lifetime below a deadline

- **Cases:** `tuner-duration-sizes-below-deadline`.
- **Found by:** an independent test of aabbd0fe, tuner part.
- **Symptom:** A lifetime of 16 h 41 min expired a later row with a deadline of 24 h. No output named the duration.
- **Cause:** The limits and the search saw only the rows that `--duration` had left.
- **Fix:** Both take the deadlines from the whole scenario. Every output states the duration, because the storage budgets cover only that traffic.
- **Failed attempts:** None.
- **Cost:** `tuning.json` has `duration`.
- **Test:** `tests/tuner/test_duration.py`.
