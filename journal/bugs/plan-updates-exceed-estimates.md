# Plan updates took memory in every node, and no estimate had them

- **Case:** `scale-plan-updates-exceed-estimates`.
- **Found by:** an independent test of aabbd0fe, scale part.
- **Symptom:** With 40 updates, a run needed 4.0 GB of memory, and `check` estimated 1.25 GB.
- **Cause:** Each process kept a `Plan`, with its caches, and a private ring of cost tables for every revision. `ResourceModel` never saw the revisions.
- **Fix:** A superseded plan is freed. All revisions share the host's ring, and an unshared ring of an update is freed with it. The estimates of `check`, `run` and trials count each revision's contacts. [Figures](../linear-costs.md).
- **Test:** `test_superseded_plans_are_freed` in `tests/emulator/test_scaling.py`, `test_disk_estimate_covers_the_input_of_plan_updates` in `tests/scenario/test_scaling.py`, and `test_revisions_share_one_ring_and_keep_their_own_tables` in `tests/protocol/test_cost_tables.py`.
