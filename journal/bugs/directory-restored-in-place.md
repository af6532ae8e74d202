# A run directory that was restored in place voted for an old epoch

- **Found by:** An independent test of aabbd0fe, stores part: `stores-directory-restored-in-place`; K39.
- **Symptom:** After `rsync -a --delete`, `resume` continued epoch 0 although a failover had served, and the audit passed.
- **Cause:** The directory's identity was the ctime of a file that never changes, which an incremental restore skips.
- **Fix:** Each vote names a new stamp file and its ctime, and deletes the previous one. A directory whose vote was restored, deleted or
  damaged counts as a copy, and its next epoch gives it a new identity.
- **Rejected on paper:** The vote's own inode number, which ext4 reuses at once. The vote's ctime in a second file: a crash between the
  two writes would end the vote.
- **Limit:** A snapshot of the file system restores ctimes too, so nothing in the directory can show it. A later host that answers still does.
  A backup from before the directory's first vote under this release has no stamp.
- **Cost:** Three more syncs per vote of a run directory.
- **Test:** `tests/cluster/test_directory_stamps.py`; the model's rule "directory stamp".
