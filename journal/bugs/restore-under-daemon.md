# A daemon lost sight of a run whose directory was restored

**Found by** an independent tester of 8896c97, operator part: `operator-restore-under-daemon-hangs`.

**Symptom.** `resume` and `stop` never ended, and `status` blamed another host.

**Cause.** The daemon listed its runs once, and kept the shared memory directory that it had derived from the old inode. It also took any
directory, such as `ID.bak`, for a run.

**Fix.** Each request looks the directory up again. If it was replaced, the processes of the old one are killed. Only run IDs count as names.
A daemon also stops a run that its peers have deleted after the collection.

**Cost.** Two `stat` calls per request.

**Test.** `test_run_that_is_restored_under_a_live_daemon_continues`.
