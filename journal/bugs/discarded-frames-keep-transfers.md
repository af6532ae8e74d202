# A nearly full disk discarded the stored frames, but kept their transfers

- **Found by:** an independent test of the frames in flight. It was a regression from the stored transfers, and was never released.
- **Symptom:** The sender's disk was nearly full for 4 s, and both ends restarted later. None of 50 bundles in flight was repeated or resent, although most of the pass remained. Custody held.
- **Cause:** `FrameHistory.discard_frames` left the `transfer-1/` records, so the restarted sender continued blocks whose frames nobody had.
- **Fix:** The same store commit deletes those records, including the pending ones. A restart then resends the blocks.
- **Limit:** A block whose transmission spans the whole time in which the disk is nearly full still gets a record, without its first frames. After a restart of both ends, it needs a repair.
- **Test:** `test_blocks_whose_frames_a_full_disk_has_discarded_are_resent` in `tests/emulator/test_unsent_frames.py`.
