# A paused launcher took over the next run in its path

**Found by** an independent tester of 8896c97, operator part: `operator-old-launcher-takes-over-next-run`.

**Symptom.** After Ctrl-Z, `mv run previous` and a new `run`, the old launcher stopped the new run and collected the old run's results into it.

**Cause.** A launcher read and updated `run.json` by path, and compared only the epoch.

**Fix.** Each read and update by a launcher names its run, and fails if the directory holds another. The launcher then exits with 2 and
leaves both runs alone. A `LocalHost` neither reports nor kills another run's nodes.

**Remaining.** A launcher that is paused inside a download or the audit finishes writing those files before its next check. The new run's own
collection and audit replace them, unless it has ended already.

**Cost.** None.

**Test.** `test_paused_launcher_leaves_the_next_run_in_its_path_alone`.
`test_audit_writes_nothing_into_a_replaced_directory` is an expected failure for what remains, whose fix needs
every write to go through a descriptor of the directory. That was not attempted.
