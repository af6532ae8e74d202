# A host that had detected its restore continued from another backup

- **Found by:** A fault run on two daemons, whose clients presented no store versions. Both hosts were restored within a second, one under its running daemon.
- **Symptom:** Acknowledged bundles were delivered again, and the audit passed.
- **Cause:** The first host's shared memory showed that its store lacked frames. That only made the store suspect, and the mirror was a read quorum.
  Nothing compared the mirror with the frame in that memory. The mirror's own record was not found, because its directory had a new inode.
  The model's oracle excused every second rollback.
- **Fix:** The [retained record](restore-during-an-epoch-change.md) also has the last acknowledged frame: the confirmed one of a store, and the synced one of a mirror.
  If no replica has that frame, only replicas with a record of their own count (`has_read_quorum`). A change of epoch also reads the records of
  omitted hosts and of deleted replicas. A daemon that starts gives the records to a directory that has replaced the run's.
- **Rejected on paper:** A store's last synced frame as the bound: it syncs up to four frames while its mirror is down, so a reboot of that mirror and
  a restore would need `--force`. A mirror's `confirmed_sequence`: it lacks the last commit, which is the one that an idle run loses.
- **Cost:** One more `pwrite` to shared memory per commit and replica. A mirror can be one frame ahead of its store. If the store's host loses power just then, and that
  mirror is restored or deleted before they meet, the run needs `--force`, although nothing is lost. A mirror's frames of an epoch that never started count likewise.
- **Wrong guess:** The first version kept the number only in shared memory. The run failed, but passed after a reboot and `resume` (model). A replica that is
  opened without its acknowledged frame now saves the number in `control/lost-frames/`.
- **Limit:** A reboot before any process has opened the restored replica loses the evidence. A refused `resume` opens none.
- **Model:** The oracle counts an opened replica's acknowledgements as a witness. This rule also protected the schedules of four other rules. Three have new schedules, in which a reboot
  erases the numbers. For "retained version" no such schedule was found among about 4,000, so its test disables both rules. The liveness check excuses a lost frame only on a host that had a disk fault.
- **Test:** `test_restored_host_reveals_that_a_rebooted_one_is_a_backup_too` in `tests/cluster/test_restore_detection.py`.
