# A copied host voted beside its original, and the run forked

- **Found by:** The model, seed 508687, and an independent test of aabbd0fe, stores part: `stores-copied-host-forks-run`; K38.
- **Symptom:** Two `resume` commands each began an epoch 1, and each bundle was delivered twice.
- **Cause:** Votes are counted by name, and two daemons had one name.
- **Fix:** `resume` refuses if the listed and the recorded address of a host have different daemons with its files. A restarted voter
  also asks its own recorded address before it regains its vote, which covers a launcher that cannot reach the original.
- **Limit:** If neither the launcher nor the copy can reach the original, the copy equals a host that has moved. The model's oracle now excuses only that.
- **Cost:** One request of a restarted daemon to itself; 3 s behind a NAT that drops it.
- **Test:** `tests/cluster/test_restored_voters.py`: `test_copy_of_a_host_has_no_vote_while_its_original_answers`; the model's rules
  "moved host" and "running original".
