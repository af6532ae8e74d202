# After a restart in a pause, a bundle was neither delivered nor reported

- **Found by:** an independent test of aabbd0fe, history part.
- **Symptom:** Two equal submissions of one pause, with a restart of their source between them, got one creation time. The second never
  expired, and the audit failed with `delivery.overdue`.
- **Cause:** The latest creation time omitted the bundles that recovery restores on demand, from 256 on. And the expiry of bundles with one
  header ended at the first that a receiver had.
- **Fix:** The time covers all recovered bundles, and an expiry skips only those that are handed over.
- **Tests:** the last two of `tests/protocol/test_backlog_recovery.py`.
