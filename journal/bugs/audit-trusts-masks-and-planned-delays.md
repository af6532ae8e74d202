# The audit trusted link masks and planned light times, and the verdict merged kills

- **Found by:** a review of the journal (K47).
- **Symptom:** A node that bars a report from a link because of another service's policy, and two signals that reach one antenna
  together after a `delay` fault, gave no violation. Three kills in one scripted downtime gave "1 unscripted restart".
- **Cause:** The ledger had no services of client bundles and reports. Receptions counted only after the planned light time. A node that is down
  writes one `RESTART`, at the downtime's end.
- **Fix:** A source writes a `SERVICES` record if a policy names both nodes, and the audit joins it with every node's masks. Where an actual delay
  differs from the plan, antennas are counted a second time, by actual arrival. For each node with an unscripted restart, the verdict takes the
  supervisor's count of its processes, `process_restarts`.
- **No fix in the ledger:** A process that is killed before its first write leaves the store as it was, so no function of the ledger can count every
  kill. `restarts` and `unscripted_restarts` remain those of the ledger.
- **Cost:** Digests change for runs with such policies and reports. Ledgers up to 0.5.0 have no `SERVICES`, so their masks are still trusted. A run
  from before the fix of [antennas and plan updates](antennas-and-plan-updates.md) that exceeded an antenna now fails a new audit.
- **Test:** `tests/analysis/test_audit_link_masks.py`, `test_audit_finds_two_signals_that_arrive_at_one_antenna_after_a_change_of_delay` in
  `tests/scenario/test_antenna_updates.py`, and `test_verdict_counts_each_kill_in_one_downtime` in `tests/emulator/test_downtime.py`.
- **Regression:** A reception started at the delay of its first segment's end, so a delay that fell within that segment failed a sound run
  (an independent test, `delay-step-fails-antenna-audit`). It now takes the greater of that and the delay at its start.
  Test: `test_delay_that_falls_during_the_first_segment_is_no_conflict`.
