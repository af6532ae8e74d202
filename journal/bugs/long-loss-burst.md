# A large `burst` overflowed

- **Found by:** an independent test of 8896c97, protocol part (`protocol-large-burst-traceback`).
- **Symptom:** `ValueError` during the run.
- **Cause:** A loss event's length exceeded 64 bits of nanoseconds.
- **Fix:** An event lasts at most 10 years, the longest plan, at the same loss rate. Cells grow with
  it, so a transmission examines few.
- **Cost:** None.
- **Test:** `tests/scenario/test_extreme_values.py`, `test_loss_burst_may_outlast_the_plan`.
