# Fast-forward stores were discarded when they had served, and kept when they had not

**Found by** an independent test of 8896c97, operator and recovery parts: `operator-upgraded-fast-forward-discards-store`,
`operator-upgraded-fast-forward-never-resumes`, `recovery-fast-forward-refuses-to-move-nodes`.

**Symptom.** A damaged store of 0.2.0 with accepted bundles was deleted silently. A mirrored fast-forward of 0.2.0 failed at every
`resume`. Nodes could not move off a lost host before the clock had started.

**Cause.** The absence of a marker, which 0.2.0 never wrote, made a store disposable. Discarding left the mirror, from which the
ledger returned. `renew_epoch` did not ask whether the run had served.

**Fix.** A corrupt store is discarded only if its own identity says that it is disposable. An intact one that ends before the
fast-forward time and has no confirmed frame is cleared by a frame that continues its history, so the mirror follows. `plan_epoch` requires
replicas only after an epoch that may have served.

**Cost.** A corrupt fast-forward store of an earlier release without a mirror is an error, even if it had no client. So is the loss of
both its replicas while its watermark remains: nothing tells it from a store that has served.

**Tests.** `test_corrupt_store_is_kept_after_a_fast_forward`, `test_mirrored_fast_forward_of_an_earlier_release_is_recomputed`,
`test_first_commit_under_the_clock_makes_a_store_permanent`, `tests/cluster/test_epochs.py`.
