# `extract` omitted a bundle that a failed run's mirror held intact

- **Found by:** an independent tester, hosts part: `hosts6-extract-ignores-intact-mirror-payload`.
- **Symptom:** After one bit had changed in a store's payload file, `extract` called the bundle damaged.
- **Cause:** An export that lists a payload as damaged is itself intact, so no other replica was read.
- **Fix:** The newest replica still decides which bundles a node holds. Each payload that it lacks is taken from
  the next replica that has the same copy intact.
- **Cost:** One more download per replica of a node with a damaged payload.
- **Test:** `test_failed_run_gives_each_payload_from_an_intact_replica` in `tests/cluster/test_collection.py`.
