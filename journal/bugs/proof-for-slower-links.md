# "Proved impossible" stood beside "every byte was delivered"

- **Cases:** `answers-proved-impossible-but-delivered`.
- **Found by:** an independent test of 8896c97, answers part.
- **Symptom:** With links faster than planned, `tune` exited with 3, and `check` warned that no
  routing delivers.
- **Cause:** The bound used the planned rates and delays.
- **Fix:** The proof uses the best rate and delay of any sample. `check` warns from the greater of
  its two bounds, and names the actual contacts' bottleneck.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/tuner/test_verdicts.py`.
