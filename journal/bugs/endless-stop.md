# A router's empty decision hung a run, and SIGTERM did not end it

- **Found by:** An independent test of 8896c97, connectors part:
  `connectors-plugin-zero-count-hangs-stop`.
- **Symptom:** A node spun at plan time 0, and the launcher printed "stopping" without end.
- **Cause:** Nothing checked `Decision.count`. A stop had a timeout only for silent hosts, and every
  SIGTERM after the first was ignored.
- **Fix:** A count below 1, or a decision that has already lapsed, is an error that names the router. A
  stop in which no node advances for 90 s kills the nodes and names those that have not closed. A
  SIGTERM that comes 5 s after the first does so at once.
- **Failed attempts:** None.
- **Cost:** A node that needs over 90 s for one event needs a `resume` after a stop.
- **Test:** `tests/protocol/test_plugins.py`: `test_decision_that_would_be_routed_for_ever_is_an_error`;
  `tests/cluster/test_interrupts.py`; `tests/cluster/test_status.py`:
  `test_stop_ends_although_a_node_never_closes`.
