# `resume --hosts` refused a healthy run under load

- **Found by:** `test_promises_hold_while_an_omitted_host_runs`, once, on an overloaded machine.
- **Symptom:** "the mirror of node N may lag, and the listed hosts have no copy of its store", although that store was running on a listed host.
- **Cause:** `read_commit_extents` read a replica's acknowledged sequence number after its log. A commit in between made the replica look as if it had lost
  an [acknowledged frame](restored-host-accepts-another-backup.md). Slow reads made that likely for all replicas of a node, and used up the 5 s for retries.
- **Fix:** The number is read before the log, like the versions.
- **Test:** `test_commit_during_the_inventory_is_not_taken_for_a_lost_frame`.
