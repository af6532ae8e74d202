# Each product rule decoded and matched all names

- **Case:** `scale-product-rules-rescan-names`.
- **Found by:** an independent test of aabbd0fe, scale part.
- **Symptom:** An option that named 100 of 100,000 products took 120 s instead of 7 s.
- **Cause:** `_match_rows` scanned the whole list for each rule, in several passes.
- **Fix:** A list's names are sorted once. A rule compares only those with its literal prefix, once. [Figures](../linear-costs.md).
- **Test:** `test_rules_with_exact_names_do_not_each_decode_all_names` in `tests/scenario/test_scaling.py`.
