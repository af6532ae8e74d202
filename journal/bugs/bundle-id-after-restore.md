# A bundle ID repeated after a restore with an earlier clock (K10)

- **Cases:** `history-known-k10-id-reuse`.
- **Found by:** an independent test of 8896c97, history part.
- **Symptom:** Two payloads had one ID.
- **Cause:** After a restart, numbers continued from the larger of the clock and the stored counter.
  With a clock behind the counter, two continuations of one backup began at the same number.
- **Fix:** If the clock is not ahead of the counter, the counter jumps by 40 random bits. Nothing on
  the disk tells a backup from its original, so without a usable clock only randomness can separate
  them: two continuations with n submissions each overlap with a probability of about n / 2³⁹. A
  clock that is set back but stays ahead of the counter must still restart within the n microseconds
  that the other continuation used. A backup from before a node's first commit starts at 0, like a
  new run.
- **Failed attempts:** None. Jumping at every restart was rejected, since it would give up the
  certainty that a correct clock provides.
- **Cost:** None.
- **Test:** `test_restored_backup_reuses_no_bundle_id_if_the_clock_is_behind`.
