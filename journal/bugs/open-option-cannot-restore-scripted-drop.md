# Open: a `whatif` option cannot restore what `[[changes]]` drops

- **Found by:** an independent test, answers part.
- **Symptom:** The rule does not restore the products, and no warning says so. If the flow has no earlier product, the option is
  refused because it "changes the past".
- **Cause:** Options apply to `get_base_scenario`, whose flows already lack those products.
- **Expected failure:** `test_option_restores_products_that_a_scripted_change_drops` in `tests/tuner/test_advice_limits.py`.
