# The simulation of ION's sessions ran every retry

- **Case:** `v-exports-session-simulation-linear-in-retries`.
- **Found by:** an independent test of 4bfa686d, exports part.
- **Symptom:** With `ltp.max_retries = 1000000`, `tune --target ion` finished no replay of three bundles in 41 s. It now ends in 8 s.
- **Cause:** `_send_requests` drew losses for all attempts, also after every request was answered or the plan had ended.
- **Fix:** It stops then. `_add_timeouts` computes the same cancellation times with about one step per pass. Setting them to infinity would change results,
  because a checkpoint's cancellation is compared with the arrival of a report that has its own draws.
- **Cost:** None. The time still grows with the retries that fall into one outage.
- **Test:** `tests/tuner/test_export_delivery.py::test_answered_request_skips_its_remaining_retries` and the one after it.
