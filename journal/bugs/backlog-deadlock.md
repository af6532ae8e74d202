# Backlogs that left no space for one bundle deadlocked

- **Cases:** `replay-known-k1-backlog-deadlock`.
- **Found by:** an independent test of 8896c97, replay part (K1); then `--distant` seeds 205891, 207044 and 209483.
- **Symptom:** Two 1 MB neighbors with 15 bundles of 64 kB for each other delivered none.
- **Cause:** A backlog may take the headroom, and nodes move only whole bundles.
- **Fix:** If neighbors with backlogs lack space for each other's bundles, the rows that an eviction serves
  first get smaller fragments, up to one bundle's worth per node. Their delivery frees space for the others.
  The size is the largest of which two fit in the two stores together, since one of the nodes then always has
  space for the next; or else the one that comes closest. If no fragment can move at all, the scenario is
  refused, unless a lifetime ends within the plan.
- **Failed attempt:** Fragmenting every row. Each fragment costs 256 B, which took the storage that the exchange
  needed. Of 221 generated pairs of backlogs with less than two bundles of free storage, it drained 217; the fix
  drains 219, and one is refused.
- **No fix is possible** for two completely full stores beside a third node whose link ends before a block of the
  other store can arrive. A bundle that is moved there frees space only for as long as it cannot return. The test
  that expected all 200 bundles of that plan failed only because its input exceeded the budget that the input buffers
  leave. It now has a budget that just fits, and checks that no bundle is stranded.
- **Open:** If the stores together have space for fewer than two fragments, [some plans](backlogs-exchange-only-last-fragments.md) still deadlock
  and are not refused, mostly because a small row could move. Evictions serve rows by precedence, not by size. Expected to
  fail: `test_backlogs_with_space_for_only_their_smallest_rows_drain_or_are_refused`. A fix needs fragmentation in custody.
- **Failed attempts** at claims by size, between two nodes without other neighbors, if the first row's bundle exceeds their free storage together:
  claiming the first row that fits delivers 1 of that test's 26 rows, and claiming the smallest delivers 2. The nodes then have 3,192 and 2,803 B free, and
  their smallest rows need 3,505 and 3,964 B. Only returning the evicted fragments would make space, so the moves would have to be searched for.
- **Cost:** More fragments, only in such plans.
- **Test:** The tests with `backlogs` in their names, in `tests/protocol/test_distant_congestion.py`.
