# Open: a host's recovery takes time proportional to its logs

Found by an independent test of aabbd0fe, cluster part. No fix has been attempted.

## `cluster-log-scan-delays-recovery`

- **Symptom:** At 1,000 paced nodes, a reboot of 3 s stops a host's clients for 116 s, which exceeds their default timeout. `status` names
  no true cause.
- **Cause:** `check_disk` decodes every replica's active log on the host, on its peers, and on the host again, in one thread per daemon.
- **Expected failure:** `test_disk_check_decodes_each_log_at_most_once` in `tests/cluster/test_open_fault_bugs.py`. It counts the scans, and
  measures no time.
