# After a stall and a reboot, later bulk left before an accepted expedited bundle

- **Found by:** an independent test of 8896c97, history part. Cases: `history-clock-rewind-holds-expedited`.
- **Symptom:** The expedited bundle waited beside an idle link for the length of the stall, and the audit
  passed.
- **Cause:** A lagging node dates a client's bundle by the wall clock, and routes it from then on. When every
  host had lost the clock, it restarted at the nodes' plan time, before that date.
- **Fix:** Each node publishes the latest creation time that it has recovered, and the clock restarts no
  earlier. That covers every new epoch. `priority.backdated` fails a run in which a client's bulk left before
  the creation of an expedited bundle that was accepted earlier.
- **Failed attempts:** The first check compared only creation times, and failed a run in which the order of
  transmission was right.
- **Cost:** After such a restart the nodes lag until they have replayed the stall.
- **Test:** `test_clock_restarts_after_the_creation_of_every_stored_bundle` in
  `tests/client/test_restart_timing.py`, and the defect `rewind_creation_times`.
