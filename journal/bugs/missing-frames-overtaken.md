# A restarted sender's new frames overtook its missing ones

- **Found by:** an independent test of [the inventory exchange](unsent-frames-at-a-kill.md). It was a regression from the stored transfers, and was never released.
- **Symptom:** A receiver was suspended for 15 s, and its sender was killed meanwhile. In 2 of 4 runs, 3 of 230 bundles stayed "sent, with no custody signal" on a loss-free pass. Custody held.
- **Cause:** The sender ran its events while it sent the missing frames, at most one step's bytes at a time. The receiver processed a later frame first, so its cursor
  passed the gap, and it dropped the remaining missing frames as processed.
- **Fix:** The sender runs no event until each receiver has been sent its missing frames. One that has not answered 1 s after the sender's own repeats gets all stored frames,
  so a dead receiver does not stop the sender. A receiver that requests repeats waits for them itself.
- **Cost:** A restart beside a silent receiver takes 1 s longer, and reads the payloads of all stored frames for it.
- **Tests:** `test_restarted_sender_runs_no_event_before_its_missing_frames` in `tests/emulator/test_unsent_frames.py`.
