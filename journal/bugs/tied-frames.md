# Tied frames were ordered by their decoding

- **Cases:** `recovery-kill-with-tied-frames-changes-result`, `recovery-tied-frames-change-digest`.
- **Found by:** an independent test of 8896c97, recovery part.
- **Symptom:** When a light time dropped by a whole number of submission intervals, fault-free runs
  gave different digests. One kill of the relay lost up to 9 bundles.
- **Cause:** A node broke ties on a link with a counter of decoded frames. Messages over 2 h ahead
  are decoded late, by their earliest time, and their boundaries depend on wall time. The recomputed
  relay's ledger then differed from the stored one, and the node discarded its store and went on.
- **Fix:** The sender's sequence number breaks ties. A differing ledger fails the run at once, and
  the store stays. Only a stopped node whose stored ledger is longer than its recomputed one still
  discards it.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/emulator/test_frame_order.py`, and the test of a differing ledger in
  `tests/cluster/test_recomputation_faults.py`.
