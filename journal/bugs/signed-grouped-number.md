# `-18,000` was read as -18

- **Found by:** an independent test of 8896c97, inputs part
  (`inputs-signed-number-thousands-separator`).
- **Symptom:** A backlog's bundle was 1,000 times too young, and was delivered instead of expiring.
  `10⁶` was read as 106.
- **Cause:** Only the pattern for a decimal comma accepted a sign. NFKC made superscripts digits. A
  signed cell also missed its unit column.
- **Fix:** All patterns share one sign. A superscript in a number is an error.
- **Cost:** None.
- **Test:** `tests/scenario/test_columns.py`, the first three tests.
