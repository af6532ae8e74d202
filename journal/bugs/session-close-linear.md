# Closing a session moved all later sessions and ranges

- **Case:** `scale-session-close-linear`.
- **Found by:** an independent test of aabbd0fe, scale part.
- **Symptom:** With 20 min of light time, 400,000 small expedited bundles took 69 CPU seconds instead of 21.
- **Cause:** `SessionMap`, a holding's ranges and its payload locations were lists, and the oldest entry leaves first.
- **Fix:** A closed session leaves a free slot. A list of over 1,024 ranges keeps unused slots at its front. [Figures](../linear-costs.md).
- **Remains:** Read, not measured: a refusal, a lost block or a paused block still scans all open sessions of its hop.
- **Test:** `tests/ltp/test_scaling.py` and `tests/protocol/test_long_lists.py`.
