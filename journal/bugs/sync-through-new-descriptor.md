# A sync through a new descriptor could miss a writeback error

- **Found by:** Reading; it was a stated limit (K44).
- **Symptom:** None was seen in a run. It was reproduced with system calls alone, on ext4 over a loop device whose backing store was full: after a
  write and a close, `fsync` on a new descriptor failed as it should, but succeeded once another process had synced the file. A descriptor that had
  stayed open failed in both cases. An eviction of the inode should have the same effect, but was not tried.
- **Cause:** Inputs, copied or rolled-back stores, and the captures of unpaced runs were closed after each write, and opened again for their sync.
- **Fix:** Inputs are synced before they are closed. For the others, `store/unsynced_files.py` keeps a descriptor from the first write to the sync.
  Downloads and the captures of paced runs were already correct.
- **Limits:** Logs, the captures of in-process runs, and what a node has captured before its process restarts are still synced through new descriptors.
- **Failed attempts:** None.
- **Cost:** A node of an unpaced run keeps one descriptor per captured link.
- **Test:** `tests/store/test_unsynced_files.py`.
