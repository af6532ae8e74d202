# Opposing traffic on slow links can deliver less with the expedited timeout (open)

- **Found by:** an independent test of a4f9525, storage part (`storage10-expedited-timeout-delivers-less`).
- **Symptom:** A chain of four 100 kB nodes at 4 kbit/s, with expedited flows against normal ones and lifetimes of 1,000 to 2,000 s, delivers 160 kB, and 9 of 13
  submissions of an expedited flow. 4ee862d delivers 310 kB and 0.3.0 355 kB, both with all 13. The rest expires or is refused, and is reported so.
- **Cause:** a4f9525, which uses the [expedited timeout](late-eviction-for-expedited.md) while a neighbor's expedited bundles wait. No bundle is queued under a claim
  with or without it, so evictions are not the cause. The shorter timeout only changes when signals leave:
  1. Node c reports that its hop to b is overdue. The answer of b leaves while b has credit, so it withdraws b's expedited request, although
     a's expedited backlog waits behind b. Only requests for lower priorities continue for such a backlog.
  2. Node c ends its expedited reserve, and admits normal bundles in the opposite direction.
  3. They cannot leave, because b keeps all free storage for a's expedited backlog, even against their floor. The expedited flow then has
     the credit for one bundle per round trip at c.
- **Failed attempt:** Continuing expedited requests for an upstream backlog too. This plan gains 29 points, but of 400 random plans with opposing
  expedited traffic, five lose 5 to 11 points and six gain over 5.
- **Failed attempt:** Undoing a4f9525 restores this plan, but loses more than it gains. Of 1,905 random plans with opposing traffic, 58 differ clearly from 4ee862d
  (by 10% of the bytes, or 25% and four bundles of a flow). The commit improves 33 of them and worsens 12. With it, 11 of the 58 are clearly below 0.3.0; without it, 7,
  and `--congested` seed 101 delivers 55% instead of 100%.
- **Test:** `test_expedited_flow_is_delivered_against_opposing_traffic_on_slow_links`, an expected failure.
