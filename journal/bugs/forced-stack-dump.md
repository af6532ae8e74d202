# A forced stack dump crashed a node

- **Found by:** An independent test of 8896c97, history part: `history-known-k27-forced-dump`.
- **Symptom:** SIGRTMIN killed a node after 475 and 843 dumps.
- **Cause:** The handler read the frames of threads that were running.
- **Fix:** It dumps only the thread that it interrupts, and `status --stacks` signals each blocked
  thread in turn. The node survived 3,785 dumps.
- **Failed attempts:** None.
- **Cost:** An unresponsive process's running threads are counted, not shown.
- **Test:** `tests/cluster/test_stack_dumps.py`:
  `test_forced_dump_reads_only_the_frames_of_the_interrupted_thread`.
