# `tune` crashed on an option whose product rule changed a relay's own products

- **Found by:** `verification.stated_answers requests`, seeds 20, 38 and 70.
- **Symptom:** `ValueError: zip() argument 2 is shorter than argument 1`, after validation had passed.
- **Cause:** A lost node's flows are removed, and with them the class that a `priority` rule had made. `rank_losses` paired the classes by position.
- **Fix:** It pairs them by name and priority. The advice of `report` likewise misaligned its counts per flow where a rule had emptied a list.
- **Test:** `test_node_whose_products_a_rule_has_moved_can_be_lost` in `tests/tuner/test_changed_input.py`.
