# `resume` called a finished, read-only run incomplete

- **Found by:** An independent test of 8896c97, operator part: `operator-resume-read-only-run`.
- **Symptom:** Exit status 1, and the advice to resume.
- **Cause:** The launcher opened its lock for writing although it had nothing to do.
- **Fix:** An audited run is only read.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/cluster/test_system_errors.py`: `test_resume_of_an_audited_run_writes_nothing`.
