# Open: frames that a killed sender had not passed on are repeated only to a receiver that restarts

Found by reading [the design](../frames-in-flight.md), and shown in-process only.

- **Symptom:** Frames wait in their sender's process or coordinator when that dies. Their receiver keeps running, and so does not ask for them. This is
  normally milliseconds of wall time, but up to a light time of traffic if the coordinator was suspended or cut off. Custody holds.
- **Fixed part:** An independent test of 122a0beb lost 29 of 6,000 bundles, because a sender continued blocks whose frames had waited for a sync. A node now stores
  the time up to which its frames have left its process, and resends later blocks. Those that die with its coordinator are still repaired only after a round trip,
  where 25340c81 resent them at once.
- **Possible fix, not built:** A running node that gets a neighbor's request asks that neighbor too. It must compare the repeats with its inbox, and
  process an overdue one no earlier than the bound that it has reported.
- **Expected failure:** `test_frames_that_die_with_their_sender_reach_a_receiver_that_keeps_running` in `tests/emulator/test_frame_history.py`.
