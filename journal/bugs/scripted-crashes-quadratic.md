# Each recovery decoded the commits of all earlier crashes

- **Case:** `stalls-scripted-crashes-quadratic`.
- **Found by:** an independent test of aabbd0fe, stalls part.
- **Symptom:** 8,000 scripted crashes of one node took 46 CPU seconds, and 2,000 took 5.
- **Cause:** A snapshot was due only after 1 MiB of records. Each incarnation also scanned all crashes, and each burst all those of its receiver.
- **Fix:** A successor that has decoded over 32 commits writes a snapshot. The crashes are grouped by node once, and bisected. [Figures](../linear-costs.md).
- **Remains:** Read, not measured: the first frame of a paced store's incarnation lists all earlier ones.
- **Test:** `test_recovered_commits_are_linear_in_the_scripted_crashes` in `tests/emulator/test_scaling.py`.
