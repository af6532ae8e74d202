# A fast-forward started its clock although a store was lost

- **Found by:** Tracing `verification.exact_recovery --stage fast-forward`, seeds 931203 and 931217.
- **Symptom:** A run on one machine failed with "it has no mirror", although the store was deleted or replaced before
  the clock started, when it could be recomputed.
- **Cause:** A node reported the end of its fast-forward without checking that its open files were still the store. A
  dead node also counted as running until its supervisor forked it again.
- **Fix:** The node checks that first, and otherwise restarts from its frame log. A host records no service while one
  of its nodes is dead.
- **Not a bug:** Seed 931217 erased the store after a commit under the clock, as its watermark showed. A client may have
  been served by then, so the run must fail. Seed 931203 can take either course. The check now spares an
  unmirrored store from the moment that its node is ready for the clock, so every run must pass.
- **The check's own race:** Seed 931333 replaced a store while its node restarted: pausing the supervisor stopped
  neither a new supervisor nor a child that had no lock yet. The check now excludes both.
- **Cost:** Two `stat` calls per node and fast-forward.
- **Test:** `tests/cluster/test_exact_recovery.py`,
  `test_clock_does_not_start_for_a_node_that_lost_its_store_in_the_fast_forward`.
