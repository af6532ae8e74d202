# A fixed timeout below the round trip marked a working link as failed

- **Found by:** a comparison of random plans with 0.3.0.
- **Symptom:** With `timers.policy=fixed`, a 2 Mbit/s link with 700 s of delay carried only pings for minutes, beside
  a 2 kbit/s link. 15 of 20 bundles arrived.
- **Cause:** Every timeout counted as evidence of a failure, also one that preceded the earliest possible answer.
- **Fix:** It counts only from the planned deadline of the answer on.
- **Cost:** With such timers, a real failure of a parallel link is not detected, as in 0.3.0.
- **Test:** `test_early_fixed_timeout_is_no_link_failure` in `tests/protocol/test_parallel_links.py`.
