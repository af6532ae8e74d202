# Nodes outlived a `links` that was ended during start-up

- **Found by:** an independent test of 8896c97, connectors part
  (`connectors-links-sigterm-leaves-nodes`).
- **Symptom:** After SIGTERM, the script went on starting ION nodes for 36 s.
- **Cause:** The handlers covered only the relay loop, and nothing tied the script to its parent.
- **Fix:** The handlers, now also for SIGHUP, last from before the start until the summary is
  written. The script has a parent-death signal, which covers SIGKILL.
- **Cost:** None.
- **Test:** `tests/links/test_start_script.py`,
  `test_nodes_end_with_a_command_that_is_still_starting_them`.
