# ION's nodes did not start if the environment had `TAG`

- **Found by:** running an export in ION 4.2.0.
- **Symptom:** `ionstart` ran none of a node's commands.
- **Cause:** It does not initialize the variable of its option `-t`, and selects sections by it.
- **Fix:** The manual and the start script clear `TAG` for that command. **Cost:** None.
- **Test:** Every test of `tests/links/test_start_script.py` runs with `TAG` set.
