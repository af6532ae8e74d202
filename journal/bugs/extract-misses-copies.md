# `extract` did not read intact copies

- **Found by:** An independent test of aabbd0fe, operator part: `operator-extract-ignores-removed-host` and `operator-extract-refuses-failed-run`.
- **Symptom:** It saved none of 5 accepted files that a removed host had. It refused a run that had failed without a launcher, and advised a final
  `stop`.
- **Cause:** It asked only `layout.hosts`, and took the failure only from `run.json`, which a launcher writes. For an ended run it accepted only
  closed stores, even for single payloads.
- **Fix:** It reads the replicas of `Layout.list_copy_holders`, which include the hosts that `resume --hosts` has omitted, and takes the failure from
  the hosts. Without a closed store of an ended run, it reads the newest other copy, says so, and exits with 1.
- **Failed attempts:** None.
- **Cost:** None. No host is asked if `RUN/held` is intact.
- **Test:** `test_extract_reads_the_only_copy_from_an_earlier_host` and `test_extract_reads_a_run_that_failed_without_a_launcher` in
  `tests/cluster/test_removed_hosts.py`.
