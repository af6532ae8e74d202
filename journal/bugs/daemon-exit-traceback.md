# A daemon logged an exception while it exited

**Found by** one failure of `test_confirming_run_is_repeated_without_a_lost_host`, whose log had a truncated traceback.

**Cause** (read, not confirmed by that log). After SIGTERM, a run's thread can poll its peers through a thread pool, which an exiting
interpreter refuses with `RuntimeError`.

**Fix.** The thread ignores that error once the registry is closed.

**Cost.** None.

**Test.** `test_run_thread_ends_quietly_when_the_daemon_exits`.
