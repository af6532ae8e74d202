# Hosts deleted results whose collected copies were not synced

- **Found by:** An independent test of 8896c97, operator, clients and results parts:
  `operator-held-files-not-synced`, `clients-held-files-not-synced`, `results-captures-not-synced`,
  `operator-collected-payloads-world-readable`.
- **Symptom:** After a power loss of the launcher's machine, `held/` and `pcap/` were empty and the
  hosts had deleted theirs. Every user could read `held/`.
- **Cause:** Downloads were written in place, with default modes, and only `ledger/` was synced.
- **Fix:** Each file is followed by its size and checksum, is synced under a temporary name, and is
  renamed. `held/` has mode 0700. A run on one machine syncs its captures and logs too.
- **Failed attempts:** None.
- **Cost:** One fsync per collected file. The daemon protocol's version rises.
- **Test:** `tests/cluster/test_collection.py`:
  `test_results_are_synced_and_private_before_they_count_as_collected`,
  `test_file_that_shrinks_during_its_transfer_replaces_nothing`.
