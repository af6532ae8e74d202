# Listing a host again overwrote the only copy of an accepted bundle

- **Found by:** An independent test of aabbd0fe, stores part: `stores-relisted-host-commit-erased`; K37.
- **Symptom:** After a restore, a mirror's last frame was overwritten, and the audit passed. With `voter_only`, the mirror was never compared.
- **Cause:** Only a later frame recorded that a frame was confirmed, and only a node compared replicas, with those that it used.
- **Fix:** A mirror answers only once it knows that the store has synced the frame, and records that in `store-sync`
  (`confirm_synced_frame`). A new epoch compares every replica of every host that answers (`describe_lost_commit`).
  [Evidence of a rollback](../rollback-evidence.md) has the options.
- **Cost:** One more short message and one unsynced write per commit and mirror.
- **Test:** `tests/cluster/test_witnessed_rollbacks.py`: `test_relisted_host_keeps_its_last_commit`; `tests/emulator/test_mirror_quorum.py`:
  `test_last_commit_of_a_mirror_is_not_overwritten`; the model's rule "store's sync".
- **Gap:** After `stop` had detected a rollback, `audit` and `report` passed on the downloaded ledgers (an independent test,
  `audit-passes-after-detected-rollback`). They are now deleted; the hosts keep theirs. Test: `test_audit_asks_an_omitted_host`.
