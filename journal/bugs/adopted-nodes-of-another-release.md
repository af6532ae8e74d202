# `resume` adopted the nodes of an earlier release

- **Found by:** A test of upgrades, on the real system.
- **Symptom:** The launcher, supervisor and coordinator of a run of 0.2.0 or 0.3.0 were killed, and its nodes
  survived. `resume` of this release then reported "stalled" forever.
- **Cause:** A new supervisor adopted any process that held one of the run's locks. It started its own
  coordinator beside nodes with another layout of shared memory and messages.
- **Fix:** A supervisor marks the runtime directory with its release and frame revision. Without that mark, its
  successor ends all processes and starts them again, as after a restart of the host.
- **Twin:** A surviving supervisor of 0.3.0 kept its own processes, whose messages the other hosts could not decode, so
  the run failed; on one machine, clients were refused (`operator8-upgrade-step-leaves-old-nodes`, by an independent
  tester). A launcher and a starting daemon now replace a supervisor without that mark.
- **Cost:** Such an unpaced run replays from plan time 0, and a paced one records a restart.
- **Test:** `test_new_supervisor_adopts_only_the_processes_of_its_release`,
  `test_supervisor_of_another_release_is_replaced`.
