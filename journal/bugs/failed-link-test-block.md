# A failed parallel link was tested with the only copy of a block

- **Found by:** an independent tester of 8b85335, protocol part. Cases:
  `protocol2-failed-link-idle-behind-tested-block`, `protocol2-failed-link-takes-expedited-from-working-link`.
- **Symptom:** A dead link took every bundle of a sparse flow from the working one, and all expired. A
  recovered link stayed idle for an hour. 0.3.0 delivered both plans.
- **Cause:** The fix of [parallel-link-outage](parallel-link-outage.md) tested a failed link with the first
  waiting block, once per block. So a test risked data, and a tested block prevented further tests.
- **Fix:** A failed link that has a substitute carries only pings: cancellations of an unused session, which
  every LTP engine acknowledges.
- **Cost:** A recovered link resumes a round trip after its next ping. What is sent before the first timeout
  is still late, and can expire.
- **Test:** `tests/protocol/test_parallel_links.py`.
