# A mirror could name fewer members than its store, and then passed for a read quorum

- **Found by:** Reading, while fixing `stores-relisted-host-commit-erased`; a schedule of the model then confirmed it.
- **Symptom:** The frame that drops mirror C reaches B, and the node is killed before its own sync. It restarts without B, and commits
  on C. A later epoch without the store and C recovers from B alone, and loses those commits, although no disk had a fault.
- **Cause:** Every frame went to the mirrors before the store's sync.
- **Fix:** A frame that changes the members is sent after that sync (`can_send_early`).
- **Cost:** One sync of latency for such a frame.
- **Test:** `tests/emulator/test_mirror_quorum.py`: `test_change_of_members_reaches_a_mirror_only_after_the_store`; the model's rule "late change of members".
