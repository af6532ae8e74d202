# The export dropped a payload that the mirror had intact

- **Found by:** An independent test of 8896c97, stores part: `stores-export-ignores-intact-mirror`.
- **Symptom:** A payload that was damaged between the close and the collection was lost.
- **Cause:** Only a damaged log made the export reopen the store.
- **Fix:** A damaged payload does so too, once, and the reopened store repairs it from the mirror.
- **Failed attempts:** None.
- **Cost:** An irreparable payload costs one restart of its host's closed nodes.
- **Test:** `tests/cluster/test_collection.py`:
  `test_payload_that_is_damaged_after_the_close_is_repaired_from_the_mirror`.
