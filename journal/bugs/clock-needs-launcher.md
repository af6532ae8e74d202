# The clock of a run on one machine did not start without a launcher

- **Found by:** A test that killed its launcher as soon as the state was `running`.
- **Symptom:** If the launcher was killed during the start or a fast-forward, clients timed out until `resume`. The
  same happened if the shared memory was deleted while no launcher was attached.
- **Cause:** Only launchers and daemons started the clock, and a run on one machine has no daemon.
- **Fix:** While no launcher is attached, the supervisor records the service and starts the clock, through the same
  host operations. The startup lock keeps a concurrent launcher from setting the clock back.
- **Failed attempts:** None.
- **Cost:** None once the clock runs.
- **Test:** `tests/cluster/test_clock_without_launcher.py`.
