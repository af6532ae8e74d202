# `mv` of a live run to another file system lost accepted bundles under a passed audit

- **Found by:** An independent test of aabbd0fe, operator part: `t-operator-move-across-file-systems`.
- **Symptom:** 2 to 7 bundles with a receipt were missing from the moved run of one machine, and `resume`, `stop` and `extract` exited with 0.
- **Cause:** Such a `mv` copies and then deletes, and the nodes commit in between. Every record of those commits was in the deleted directory.
- **Fix:** Each store also has a watermark in shared memory. If the nodes end because files of their directory have disappeared, those frames are
  kept under the run's ID. A copy whose original is gone must reach them, or the run fails and names the store. The manual says how to move a
  live run: a rename ends its nodes, and loses nothing.
- **Limits:** The commits are reported, not recovered, and a reboot erases the evidence. Rescuing the open files was rejected: the supervisor
  cannot tell `mv` from `rm`, and has no directory to write them to.
- **Failed attempts:** None.
- **Cost:** One write to shared memory per confirmed frame. Deleting a live run leaves a small file in `/dev/shm`.
- **Test:** `tests/cluster/test_deleted_directory.py`.
