# A damaged last frame passed for a torn one

**Found by** reading (K9), and reproduced by an independent test of 8896c97, history part: `history-known-k9-last-frame`.

**Symptom.** After a power loss and one changed byte, a store without a mirror dropped an accepted bundle silently.

**Cause.** Only the unsynced watermark told a damaged last frame from a torn one.

**Fix.** A paced store without a mirror syncs a watermark in its own directory after each frame, before it confirms the frame.

**Rejected.** An empty frame after each commit costs the same sync, but usually shares a disk block with the frame that it protects.

**Cost.** One more `fdatasync` per commit of a paced run without mirrors: a median of 1.31 ms instead of 0.67, on a busy machine.

**Test.** `test_damaged_last_frame_is_reported_from_what_was_synced`.
