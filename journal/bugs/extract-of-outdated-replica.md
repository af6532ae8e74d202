# `extract` omitted bundles that a failed run's mirrors held

- **Found by:** an independent tester of dd7be1a, operator part: `operator4-extract-ignores-previous-mirror`.
- **Symptom:** A host was lost, and the `resume --hosts` failed for another node's corrupt store. `extract` then
  saved no bundle of the node that had moved, although its earlier mirror was intact. It did the same if the
  host had returned from a backup.
- **Cause:** It read the first readable one of the node's assigned store and assigned mirror. In a failed run,
  neither need be current.
- **Fix:** For a failed run, every host lists its replicas with their last epoch, term and sequence number,
  and each node is read from the newest.
- **Cost:** The hosts read all their logs once more.
- **Test:** `test_failed_run_gives_its_bundles_from_the_newest_replica` in `tests/cluster/test_collection.py`.
