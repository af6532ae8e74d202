# A kill during a scripted downtime was not counted

- **Cases:** `history-kill-in-downtime-not-counted`.
- **Found by:** an independent test of 8896c97, history part.
- **Symptom:** A paced run delivered 65 to 134 of 300 bundles, and its summary had no unscripted
  restart.
- **Cause:** The restart that ended a downtime always counted as scripted, even in a process that
  had lost the frames in flight.
- **Fix:** Only a forked successor records a scripted restart.
- **Failed attempts:** None.
- **Cost:** Several kills in one downtime count as one.
- **Test:** `tests/emulator/test_downtime.py`.
