# A killed recovery left a term that fenced its successor

- **Found by:** An independent test of aabbd0fe, history and stores parts: `history-killed-recovery-fences-successor`,
  `stores-killed-recovery-fences-spare`.
- **Symptom:** "another incarnation of node 0 has taken over its mirror" failed the run, at once or when a spare replaced a mirror.
- **Cause:** A recovery took over a mirror that was no member, with a term that the store had not recorded. The successor chose the same term.
- **Fix:** The store's `term` file has each term before a mirror does. If the file was lost or restored, or release 0.5.0 left the term, a
  rejection by a mirror that is no member records the term and restarts the node (`check_rejected_term`). That store has one
  member, so its recovery compares it with that mirror.
- **Rejected on paper:** A query without ownership: a recovery from an empty store takes former members for current ones. Letting the
  running node override such a term: it could commit on that mirror after a live competitor has read it.
- **Cost:** Two syncs in each recovery that asks a mirror.
- **Test:** `tests/emulator/test_mirror_quorum.py`: `test_interrupted_recovery_does_not_fence_its_successor`,
  `test_node_restarts_above_a_term_that_its_store_has_not_recorded`; the model's rules "recorded term" and "rejected term".
