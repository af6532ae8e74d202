# An option cannot restore the products that `[[changes]]` drops

- **Cases:** `v-answers-option-cannot-restore-scripted-drop`.
- **Found by:** an independent test of f1e6a465. 0.5.0 has the bug too.
- **Symptom:** A later `priority` rule was ignored without a message, or refused because "this changes the past".
- **Cause:** Each change applies its rules to the flows that the earlier ones left. Only the rules of one `[branch]` override each other.
- **Partial fix:** The rule gets a warning, or an error that names the entry. The products stay dropped.
- **Failed attempts:** None was made. A restored product needs a flow without a parent in the previous stage, which `FlowPart.base_index` and the product table of `whatif` cannot express.
- **Test:** `tests/tuner/test_miss_counts.py`: `test_rule_for_a_product_of_a_scripted_drop_is_reported`, and the expected failure `test_option_restores_a_product_of_a_scripted_drop`.
