# A silent outage of one parallel link stopped all traffic

- **Found by:** an independent test of 8896c97, protocol part. Cases: `protocol-parallel-link-outage`.
- **Symptom:** 0 of 36 bundles arrived, or all 36 with the links' names exchanged.
- **Cause:** Timeouts were kept per neighbor, so probes and repairs returned to the first idle link.
- **Fix:** A timeout marks the link that carried the request. While a parallel link is open, a marked link
  carries no control segment or probe, and one block per round trip as a test. An answer clears the mark.
- **Failed attempts:** At first any block could be the test. The repair then took the dead link each time,
  because the working one was radiating the report's acknowledgement. A block is now a test at most once.
  Marking a link after any timeout doubled the latency at 30% planned loss, so the timeouts must be too many
  for that loss.
- **Cost:** One block per round trip is delayed by two round trips while the dead link is the faster one or
  the other is busy. After a lost checkpoint with no other in flight, a link carries one block for a round
  trip.
- **Later:** [Pings replaced the test blocks](failed-link-test-block.md).
- **Test:** `test_silent_outage_of_a_parallel_link_only_delays` in `tests/protocol/test_stalls.py`.
