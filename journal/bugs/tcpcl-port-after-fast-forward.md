# A TCPCL port was still closed when a fast-forward had ended

- **Found by:** repeated runs of the case `clients-tcpcl-fast-forward-hang` on 4ee862d.
- **Symptom:** `status` said `running`, and a peer's connection was refused, in 3 of 8 runs.
- **Cause:** A node reports `running` at the end of its fast-forward, so that the launcher starts the
  clock, and bound its ports only after that. Another program could also take a port meanwhile.
- **Fix:** The ports are bound before the fast-forward. Peers wait in the listen queue.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_port_is_open_during_a_fast_forward`. `test_idle_node_answers_after_a_fast_forward` no
  longer waits for a client's request, which hid the race.
