# One lost store made all other bundles unreachable

- **Found by:** An independent test of 8896c97, operator part:
  `operator-lost-store-strands-other-bundles`.
- **Symptom:** `extract` required an ended run, and a run with a lost store can never end.
- **Cause:** `extract` required `closed_nodes`, and one unreadable store aborted the inventory.
- **Fix:** `extract` also reads a failed run: its readable stores, or on hosts their mirrors. It names
  the others and exits with 1. It changes nothing, so the run can still be repaired.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/cluster/test_collection.py`:
  `test_lost_store_does_not_strand_the_bundles_of_other_nodes`,
  `test_failed_run_gives_its_bundles_from_a_mirror`.
