# A paused launcher took over the next run in its path

**Found by** an independent tester of 8896c97, operator part: `operator-old-launcher-takes-over-next-run`.

**Symptom.** After Ctrl-Z, `mv run previous` and a new `run`, the old launcher stopped the new run and collected the old run's results into it.

**Cause.** A launcher read and updated `run.json` by path, and compared only the epoch.

**Fix.** Each read and update by a launcher names its run, and fails if the directory holds another. The launcher then exits with 2 and
leaves both runs alone. A `LocalHost` neither reports nor kills another run's nodes.

A launcher that was paused inside a download, an export or the audit still wrote those files by path, and deleted the new run's
evidence. It now opens the directory once, checks the run through that descriptor, and writes below `/proc/self/fd/N`, as do its
audit workers, every update of `run.json`, and the downloads of `recv` and `extract`. Messages name the user's path.

The creation of a run and its deployment had the same fault: they overwrote the new run's `run.json`, input or endpoints, or started a
supervisor there. They and the requests to a local host now use the descriptor too. So do [a supervisor and its nodes](supervisor-of-replaced-directory.md).

**Cost.** One `open` per poll.

**Tests.** `test_paused_launcher_leaves_the_next_run_in_its_path_alone`, and `tests/cluster/test_replaced_directory.py`.
