# A recovering node reported a silent mirror host only after several timeouts

Found by a developer's fault test, as a reboot that took 37 s at a `failover_timeout` of 10 s; [traced later](../recovery-scans.md#a-reboot-beside-a-silent-mirror-host).

- **Symptom:** After a reboot beside a silent mirror host, the failover began 22 s after the nodes had started, although that host's timeout had passed.
- **Cause:** A failover removes a mirror host only if a node waits for it. `MirrorClient._visit_hosts` reported that through its retry log, which counts from the end of the
  first failed attempt, and which every success on another host resets. Each attempt took a connect timeout of 5 s.
- **Fix:** It keeps the start of the outage by host, and reports the awaited hosts once one of them has failed for 5 s.
- **Test:** `test_recovery_names_a_failing_mirror_although_the_others_answer` in `tests/emulator/test_mirror_quorum.py`.
