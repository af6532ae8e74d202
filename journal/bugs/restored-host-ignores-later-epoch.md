# A restored sole host continued an old epoch beside the hosts of a later one

- **Found by:** An independent test of aabbd0fe, stores part: `stores-restored-host-ignores-later-epoch`; K37.
- **Symptom:** A `resume` with the hosts file of the backup lost five of eight files under a passed audit.
- **Cause:** The restored host knew none of the later hosts, and their heartbeats taught it nothing.
- **Fix:** `EpochAnnouncer` sends the record to each member whose heartbeat has an earlier epoch, and every 2 s to each omitted host.
  Without a majority that has kept running, `resume` waits until each restarted daemon has run for 3 s.
- **Limit:** Without any contact before the audit, nothing can detect it.
- **Cost:** That wait, and one connection per omitted host every 2 s.
- **Test:** `tests/cluster/test_restored_voters.py`: `test_restored_sole_host_learns_of_the_later_epoch`; the model's rule "announced epoch".
