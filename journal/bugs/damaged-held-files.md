# `recv` acknowledged bundles that were damaged only in `RUN/held`

- **Found by:** An independent test of 8896c97, stores and operator parts:
  `stores-recv-acknowledges-incomplete-held`, `operator-old-run-extract-traceback`.
- **Symptom:** `recv` called the bundles of a truncated `held/*.payload` damaged and acknowledged them,
  although the hosts had them. For a run that the hosts had deleted, it printed their traceback;
  otherwise the fetch overwrote the ledgers.
- **Cause:** The existence of an index counted as a complete download, and the fetch was a whole
  collection.
- **Fix:** The index has a checksum. `recv` and `extract` verify the files and fetch only the damaged
  ones, with a request of their own, from the node's host or else its mirror. A mismatch in an exported
  file is an error, never a damaged bundle. A host's expected errors are one line.
- **Failed attempts:** None.
- **Cost:** `recv` and `extract` on an ended run on hosts read the payloads twice.
- **Test:** `tests/cluster/test_collection.py`:
  `test_damaged_held_files_are_fetched_again_and_never_acknowledged`,
  `test_deleted_stores_are_named_in_one_line`.
