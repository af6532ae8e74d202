# Backups from before an epoch's start cannot rule that start out

- **Found by:** A review of the first version of `Survey.may_lack_start`; K43 asked whether its case had been checked again.
- **Symptom:** With that version, a restored store's host, a second host from between the installation and the start, and a run directory whose launcher
  had died were a majority that had the epoch and knew of no start. The run continued from the epoch before.
- **Cause:** A disk that has the epoch may be such a backup.
- **Fix:** None was needed. The rule counts only daemons that have run since they received the epoch. Such a daemon keeps its vote in memory, even if its
  files are restored, and the directory now [loses a restored vote](directory-restored-in-place.md). A majority of those shares a voter with any majority that has accepted the start,
  so the next proposal completes it. On three daemons, the sequence fails the run with "the custody records and ledger rows of epoch 1 are missing".
- **Test:** `tests/cluster/test_restored_voters.py`: `test_backups_from_before_the_start_of_an_epoch_do_not_rule_it_out`, which fails with the first version; the model's rule "continuous voters".
