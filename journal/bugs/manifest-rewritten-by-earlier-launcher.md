# A surviving launcher of 0.3.0 made every `resume` fail

- **Found by:** An independent tester, operator part: `operator8-old-launcher-blocks-resume`.
- **Symptom:** After an upgrade and a new epoch, `resume` and `stop` exited with 1: "already belongs to host 0 in epoch 1".
- **Cause:** The earlier launcher rewrote `run.json` without the fields that it does not know. Hosts refuse another
  assignment of the same epoch.
- **Fix:** A launcher whose layout looks like an earlier release's takes the hosts' layout of that epoch, as a rebuild does.
- **Cost:** One request per host for such a layout.
- **Test:** `tests/cluster/test_returning_hosts.py`,
  `test_run_continues_after_a_launcher_of_an_earlier_release_rewrote_its_manifest`.
