# Open: full relays in a mesh exchange millions of control segments after their destination restarts

- **Found by:** an independent test of the protocol under overload, in one of 100 random meshes. 0.6.0 has it too.
- **Symptom:** Eleven relays of 4 MB fill while their destination is down for 12,000 s. After its restart, about one run seed in three sends up to 10 MB of control
  segments per relay link. The replay writes 3.25 million ledger records instead of 0.3 million, and takes 62 s instead of 3 s. The audit passes, and as many bytes arrive.
- **Cause:** Not found. Half of the time is spent planning queues after received frames, so the relays probably answer each other's credit advertisements and requests without a limit.
- **Expected failure:** `test_restart_of_a_destination_causes_no_control_storm_among_full_relays` in `tests/protocol/test_mesh_signal_storm.py`.
