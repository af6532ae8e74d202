# A brief limit on tasks failed the whole run

**Found by** an independent test of aabbd0fe, stalls part (`stalls-failed-fork-fails-run`).

**Symptom.** A few seconds of EAGAIN from `fork`, on a host with only mirrors, failed the run.

**Cause.** The mirror server did not catch the error, and ended with all its sessions. The supervisor's fork of its successor failed too, which counts as the run's failure.

**Fix.** The mirror server gives the session to an existing worker, or else closes that connection. The supervisor repeats a fork after EAGAIN or ENOMEM for a minute.

**Tests.** `test_mirror_server_survives_a_failed_fork` in `tests/emulator/test_mirror_startup.py`, `test_fork_is_repeated_after_a_brief_limit`.
