# The intact copy of an external bundle was discarded for a damaged one

- **Found by:** an independent tester of 3ea0a05, clients part (case
  `clients2-tcpcl-intact-repeat-discarded`).
- **Symptom:** Of two submissions of one external bundle, the first was damaged on the destination's
  disk. `recv` deleted the second as a repetition, and `extract` omitted it.
- **Cause:** The first submission was registered unverified, and stayed registered after it had
  proved corrupt.
- **Fix:** A repetition is discarded only if the registered submission is acknowledged or verifies.
  A corrupt submission is unregistered. After a run, an intact repetition takes the mailbox entry of
  a damaged submission.
- **Cost:** One more read of an unacknowledged payload for each repetition.
- **Test:** `test_intact_copy_replaces_a_damaged_one`,
  `test_extract_prefers_an_intact_copy_at_its_source`
