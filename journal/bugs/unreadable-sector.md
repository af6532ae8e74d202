# One unreadable sector ended a mirrored run

**Found by** an independent test of 8896c97, results part: `results-unreadable-sector-ignores-mirror`.

**Symptom.** `OSError: [Errno 5]` at every start of the node, although its mirror was intact.

**Cause.** The store's reads let `EIO` escape, whereas recovery and repair react only to wrong bytes.

**Fix.** After `EIO`, `read_padded` reads page by page, and gives zeros for each unreadable one. A payload then fails its checksum and is
repaired. A log or ledger counts as corrupt, and the error names the file.

**Cost.** None without an error.

**Tests.** `test_unreadable_sector_*` in `tests/store/test_damage_detection.py`.
