# `links --export` passed although no node had started

- **Found by:** an independent test of 8896c97, connectors part
  (`connectors-links-export-passes-without-nodes`).
- **Symptom:** With a space in `--out`, ION delivered 0 of 10 and the status was 0.
- **Cause:** ION cuts a path at its first blank, and the script checked no program.
- **Fix:** The script mounts its directory at a fixed path. It checks each `ionadmin`, and that
  receivers and HDTN's programs are running at the epoch and at the end. State from a manual start
  is not copied. ION delivers 10 of 10.
- **Cost:** Start-up takes 1 s longer.
- **Daemons (K47):** ION's daemons are no children of the script, so one that died showed only as missing
  deliveries. The script now lists them in its PID namespace once the nodes have started, and checks
  them like its own programs (`test_ion_daemon_that_ends_is_named`).
- **Test:** `tests/links/test_start_script.py`, `test_each_arrival_counts_for_its_own_submission`,
  `test_program_that_fails_is_named`.
