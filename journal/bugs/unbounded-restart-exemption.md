# The history check did not judge bundles that a restart had interrupted

- **Found by:** A review of the change that restored coordinator kills to `--full-relay`.
- **Symptom:** An expedited bundle that was on a hop at a restart could be passed by any bulk, on any hop,
  for any time.
- **Cause:** The check left such bundles out, because their retransmission may rightly arrive late.
- **Fix:** Only the bundles that the next hop stored before it may pass, and only until the plan's deadline
  for the repair. The bundle is judged against all other bulk.
- **Cost:** None.
- **Runs:** Seeds 77003 to 77006 pass with `--daemons 3 --full-relay --faults 100 --disk-size 0`. The odd ones
  had five times the usual coordinator kills, 17 each.
- **Test:** `tests/verification/test_history_priority.py`.
