# `recv` and `extract` took an outdated or truncated store for the closed one

- **Found by:** An independent tester of 8896c97, operator part: `operator-ended-store-read-unchecked`.
- **Symptom:** With `RUN/nodes` from an earlier backup, both exited with 0 and omitted the held bundles.
- **Cause:** The reader accepted any valid prefix of a log, and any node's files.
- **Fix:** The store of an ended run must have its `closed` value and reach the watermark outside it,
  also when a host exports it. Stores and exported indexes must name their run and node. `extract`
  still saves what an outdated store has, and exits with 1.
- **Failed attempts:** None.
- **Cost:** The index has one more optional field. Files of earlier releases name no run or node.
- **Test:** `tests/client/test_ended_stores.py`: `test_outdated_store_is_named`,
  `test_files_of_another_node_are_refused`.
