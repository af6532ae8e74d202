# `--set` lost to an equally specific earlier pattern

- **Found by:** an independent test of 8896c97, inputs part (`inputs-set-loses-to-earlier-pattern`).
- **Symptom:** A lifetime of 1 min had no effect.
- **Cause:** Ties go to the later key, but a repeated key kept its first position.
- **Fix:** The repeated pattern moves to the end. If that would also promote its other fields, they
  stay behind under an equivalent key, such as `a**`.
- **Rejected:** Always moving the whole entry: setting one field would then change another.
- **Cost:** None.
- **Test:** `tests/scenario/test_ineffective_input.py`,
  `test_later_layer_wins_between_equally_specific_patterns`.
