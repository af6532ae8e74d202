# `Client(...)` raised `SystemError` in concurrent threads

- **Found by:** an independent tester of dd7be1a, core part (`core4-threads-client-system-error`).
- **Symptom:** About one in 100 clients that threads opened at once failed with `AST constructor recursion depth mismatch`.
- **Cause:** `np.load` parses each header with `ast`, which is not thread-safe in CPython 3.11. Only the audit took a lock.
- **Fix:** The lock is in `load_run_config`, so it covers every caller, and is safe across a fork.
- **Cost:** None measured.
- **Test:** `test_threads_never_parse_array_headers_concurrently`.
