# A `#` or a line break in a title broke the header

- **Found by:** an independent test of 8896c97, inputs part (`inputs-hash-title-with-tabs`,
  `inputs-wrapped-titles-refused`).
- **Symptom:** Ordinary files were refused with wrong causes, or lost their later columns.
- **Cause:** The header was cut at ` # ` and at the line's end before it was parsed as CSV.
- **Fix:** The CSV parser reads it first. A comment is removed only from the end of a known title.
- **Twin:** a comment after a row became part of its link type. That is now refused.
- **Cost:** None.
- **Test:** `tests/scenario/test_columns.py`, `test_title_may_contain_a_number_sign` and the two
  after it.
