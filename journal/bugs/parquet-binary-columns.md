# Binary columns of a Parquet list were dropped

- **Found by:** an independent test of 8896c97, inputs part
  (`inputs-parquet-binary-columns-dropped`).
- **Symptom:** Priority, flow and name had their defaults, with no message.
- **Cause:** They were removed before the header was read.
- **Fix:** They are decoded as UTF-8. A column that is not text is an error under a known title, and
  otherwise causes the warning of an ignored column.
- **Cost:** None.
- **Test:** `tests/scenario/test_columns.py`, `test_binary_parquet_column_is_text` and the one after
  it.
