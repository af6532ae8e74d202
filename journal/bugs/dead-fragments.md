# Incomplete bulk blocked an expedited submission for 17 minutes

- **Cases:** `history-known-k3-dead-fragments`.
- **Found by:** an independent test of 8896c97, history part (K3).
- **Symptom:** An expedited submission with a lifetime of 600 s expired beside an idle link.
- **Cause:** The eviction began after 15 minutes, whatever the priority and the round trip. The
  reservation of a block that its contact had cut short could not be evicted at all.
- **Fix:** While an expedited bundle waits, the timeout is one minute and a planned round trip. A node
  that lacks space for a granted claim cancels the inbound blocks whose contact has ended.
- **Cost:** More queries and stall reports while expedited bundles wait. A cancelled block is resent.
- **Test:** `test_expedited_submission_displaces_incomplete_bulk_within_its_lifetime`.
