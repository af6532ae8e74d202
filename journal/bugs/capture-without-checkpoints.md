# A capture of one link turned off all checkpoints

- **Cases:** `recovery-capture-breaks-all-checkpoints`.
- **Found by:** an independent test of 8896c97, recovery part.
- **Symptom:** Nodes without a captured link logged a pickling error, and wrote no checkpoint.
- **Cause:** Every node got a burst observer, which holds a local function.
- **Fix:** Only nodes with a captured link get one.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_nodes_without_a_captured_link_write_checkpoints`.
