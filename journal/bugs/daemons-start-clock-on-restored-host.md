# Daemons started the clock on a restored host in a later epoch

- **Found by:** an independent tester of 46bd1a1, hosts part (`hosts16-daemons-start-clock-on-restored-host`).
- **Symptom:** With `mirror = false`, the clock first started in epoch 1. All hosts lost power, and one was restored from a
  backup made before that start. Without a launcher, the daemons restarted the clock, and accepted files were lost.
- **Cause:** Daemons cannot read `run.json`, and [the rollback check](restored-host-skips-fast-forward.md) took a
  confirmed frame as proof of the clock only in epoch 0.
- **Fix:** It is proof in every epoch without `has_stores`: no earlier clock has started, so the frame is of this one.
- **Cost:** In such an epoch, one more read of the inventories while the hosts' records differ.
- **Test:** `test_restored_host_fails_the_run_until_its_disk_returns[1-False-False]`.
