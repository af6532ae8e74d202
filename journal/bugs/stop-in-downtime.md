# A stop moved a node that was down to the end of its downtime

- **Cases:** `history-stop-in-downtime-jumps-ahead`.
- **Found by:** an independent test of 8896c97, history part.
- **Symptom:** A run that was stopped at 20 min had 2,879 refusals from the next two days, and a
  receiver did not get a bundle that had not expired.
- **Cause:** Closing started the node, which set its clock to the end of the downtime.
- **Fix:** The node recovers at the time of the stop, only to list its copies. The summary does not
  count that as a restart.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/emulator/test_downtime.py`.
