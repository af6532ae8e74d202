# Open: the `lifetime` remedy of `tune --duration` shortens later lifetimes

- **Found by:** an independent test, answers part.
- **Symptom:** `relaxed.toml` reduces the lifetime of a later row from 13 h to 2 h, and that product expires.
- **Cause:** `_list_lifetime_steps` scales the lifetimes of the cut plan, and the setting applies to every row of the flow.
- **Expected failure:** `test_relaxed_lifetime_covers_a_deadline_after_the_duration` in `tests/tuner/test_advice_limits.py`.
