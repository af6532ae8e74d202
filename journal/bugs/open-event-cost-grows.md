# Open: an event's cost grows with the open sessions, the past or the backlog

Found by an independent test of aabbd0fe, scale, stalls and protocol parts. No fix has been attempted.

## `scale-session-close-linear`

- **Symptom:** With 20 min of light time, 400,000 small expedited bundles take 69 CPU seconds instead of 21.
- **Cause:** `SessionMap.remove_session` moves all later entries, and sessions close oldest first.
- **Expected failure:** `test_closing_the_oldest_session_does_not_move_all_others` in `tests/ltp/test_open_scaling_bugs.py`.

## `stalls-scripted-crashes-quadratic`

- **Symptom:** 8,000 scripted crashes of one node take 46 CPU seconds, and 2,000 take 5.
- **Cause:** A snapshot is due only after 1 MiB, so the n-th recovery decodes n commits.
- **Expected failure:** `test_recovered_commits_are_linear_in_the_scripted_crashes` in `tests/emulator/test_open_scaling_bugs.py`.
