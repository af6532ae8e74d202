# A fast-forward that loses every disk is not recomputed

- **Found by:** an independent tester of be7c260, hosts part
  (`hosts2-fast-forward-lost-host-fails`).
- **Symptom:** `resume` fails and names the empty store, where 0.3.0 recomputed the run.
- **Cause:** A daemon starts the clock without a launcher, so only a host's disk shows that no
  client was served. 0.3.0 assumed it, and so lost accepted bundles silently
  (`operator-detached-run-restarts-empty`).
- **Fix:** None is safe: a host that was cut off, served clients and then lost its disk looks the
  same. The manual states the condition. A new run repeats the same computation.
- **Rejected:** Letting only a launcher start the clock, since nodes must outlive their launcher.
- **Cost:** The operator must start such a run again.
- **Test:** `tests/cluster/test_epochs.py`,
  `test_nodes_without_mirrors_stay_if_the_clock_may_have_started`. `verification.exact_recovery` requires this
  failure and exit status 1, unless the results were collected before the loss
  (`test_fast_forward_needs_its_last_disk_until_the_collection`).
