# Without mirrors, one `resume` without a host's disk made that disk outdated

- **Symptom:** With `mirror = false` and all nodes on one of several hosts, a `resume` while that host's volume was unmounted or old
  failed, as it must. After the right disk had returned, every `resume` failed too: "the custody records and ledger rows of epoch 1 are missing".
- **Cause:** A deployed epoch counted as started unless a host with a replica still had its assignment. The only such host had just got
  its earlier disk back.
- **Fix:** `Survey.may_lack_start`. If a majority of voters still has the epoch, one of them would know of its start.
- **Test:** `tests/cluster/test_majority.py`, `test_unmirrored_disk_can_return_after_a_resume_without_it`.
