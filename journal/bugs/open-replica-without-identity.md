# An open replica confirmed frames without its `identity`

- **Found by:** An independent tester of 79e59a3, replicas part: `replicas15-open-replica-without-identity`.
- **Symptom:** The `identity` of an open mirror or store was deleted. After the loss of the other replica's host,
  `resume` found no complete copy, although this one had every frame.
- **Cause:** The verification of an open replica omitted that file, which was written only when it changed.
- **Fix:** After each verification that passes, a missing or damaged `identity` is written again. An intact one of an
  older epoch stays, because the restore of the other files may follow it.
- **Failed attempts:** None.
- **Cost:** One more small file is read per frame on each replica; not measured.
- **Test:** `test_identity_is_rewritten_before_the_next_commit` in `tests/emulator/test_changed_replicas.py`.
