# A paced node that died before its first commit left no record

- **Found by:** an independent tester of 4ee862d, core part (`core8-kill-before-first-commit-unrecorded`).
- **Symptom:** A SIGKILL just after the start of the clock failed the audit with `link.unreceived`. On a lossy link,
  the audit passed with 0 of 50 bundles delivered, and the summary listed no restart.
- **Cause:** A new process inferred an earlier one from its store's records, and there were none. The summary counted
  only `RESTART` records, which also need an earlier commit.
- **Fix:** The clock starts only after every node has run, so a process that starts later records a failure.
  The summary counts a failure at the start of a paced ledger as a restart at time 0.
- **Failed attempts:** None.
- **Cost:** One file lock per node start in every paced run.
- **Test:** `test_kill_before_the_first_commit_counts_as_a_restart`.
