# Operating system errors gave tracebacks or the wrong path

- **Found by:** An independent test of 8896c97, recovery, clients and inputs parts:
  `recovery-audit-crashes-on-full-tmpdir`, `clients-os-errors-misreported`, `inputs-path-tracebacks`.
- **Symptom:** A full `TMPDIR` or standard output, or an overlong or Latin-1 path, gave a traceback and
  the status of a broken promise. `recv` blamed `--out` for every error.
- **Cause:** `main` handled only `InputError`. Polars needs UTF-8 paths, and expands `~`.
- **Fix:** `main` prints one line with the error's path and exits with 2; a closed pipe gives 141.
  Writers add their path to errors that have none. Polars gets open files or bytes. `init` refuses a
  path that a scenario cannot hold.
- **Failed attempts:** None.
- **Cost:** A ledger under a path that is not UTF-8 is read into memory.
- **Test:** `tests/cluster/test_system_errors.py`.
