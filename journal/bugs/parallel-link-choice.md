# Bundles expired on the parallel link with the highest rate

- **Found by:** an independent tester of 8b85335, protocol part. Cases:
  `protocol2-highest-rate-link-ignores-delay`.
- **Symptom:** Bundles with a lifetime of 2 minutes took a link with 400 s of delay beside an idle one with 1
  s. A slightly faster but lossy link was also preferred.
- **Cause:** Links were ordered by rate alone, and by delay and loss only in a tie.
- **Fix:** They are ordered by the arrival of the most urgent waiting data, with an allowance for repairs. A
  takeover makes the same allowance.
- **Failed attempts:** An eighth of the expected repair time still preferred a lossy link with a shorter delay.
  Repairs now count in full against that advantage.
- **Cost:** Each service of parallel links sums the neighbor's queues. While the better link is busy, the
  other still takes the next block, as in 0.3.0.
- **Later:** [One estimate](parallel-link-estimate.md) replaced the allowance.
- **Test:** `test_bundle_takes_the_link_with_the_earliest_arrival`.
