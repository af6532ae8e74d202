# An unsynced service record made a current host look rolled back

- **Found by:** an independent tester of 46bd1a1, hosts part (`hosts16-unsynced-record-false-rollback`).
- **Symptom:** With `mirror = false`, the directory sync after the rename of `served.json` failed, or the daemon was killed
  there. After a power loss before that host's first commit, the run failed with "out of date", although nothing was lost.
- **Cause:** The retry of `record_service` saw the record and acknowledged it without a sync, so the clock started.
  [The rollback check](restored-host-skips-fast-forward.md) relies on the record being durable by then.
- **Fix:** An existing record's directory is synced before it is acknowledged. `set_elapsed_time` shares that code.
- **Cost:** One directory sync each time that a host with the record is asked for it again, or its clock is set.
- **Test:** `test_existing_service_record_is_synced_before_it_is_acknowledged`.
