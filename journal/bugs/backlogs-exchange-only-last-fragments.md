# Two nearly full backlogs exchange only their last fragments (open)

- **Found by:** `python -m verification.fault_simulation --distant --seed 647108`. dd7be1a fails too.
- **Symptom:** Two 100 kB nodes with backlogs of 20 x 4,461 B and 11 x 8,158 B for each other, and a `max_bundle_size` of 4,000 B,
  deliver none in 50 days. Nothing is lost.
- **Cause:** Not confirmed. In the first 3.6 days, only four last fragments, of 461 B and 158 B, are stored by the neighbor, and those of
  4,000 B are declined. It is probably the open case of [backlog-deadlock.md](backlog-deadlock.md).
- **Fix:** None attempted.
- **Test:** `test_backlogs_with_space_for_only_their_last_fragments_drain` in `tests/protocol/test_distant_seeds.py`,
  an expected failure.
