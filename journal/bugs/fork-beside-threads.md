# A node forked its successor although threads were alive

- **Found by:** a reading of the code (K28). 125 scripted crashes did not show it.
- **Symptom:** After 10 s of waiting, the node forked with a warning, so the successor could inherit
  a held lock and deadlock.
- **Cause:** The timeout had no failure path.
- **Fix:** The node raises an error instead, and the supervisor restarts it.
- **Failed attempts:** None.
- **Cost:** In a paced run that is an unscripted restart.
- **Test:** `tests/emulator/test_successor.py`.
