# Two nearly full backlogs exchanged only their last fragments

- **Found by:** `python -m verification.fault_simulation --distant --seed 647108`.
- **Symptom:** Two 100 kB nodes with backlogs of 20 x 4,461 B and 11 x 8,158 B for each other, and a `max_bundle_size` of 4,000 B,
  delivered none in 50 days. Nothing was lost.
- **Cause:** The nodes had 2,354 B free in total, and every row had a bundle of 4,256 B. [Smaller fragments](backlog-deadlock.md) were tried only
  at both nodes, and in sizes that divide a bundle and not a row, whose overhead did not fit. The check for a deadlock passed, because the last fragments could move.
- **Fix:** Until a row is delivered, the free storage of a closed group of nodes is constant. If every row has a larger bundle, none can ever be delivered.
  Such a plan gets equal fragments of the row that is claimed first, at all nodes or only at the claimant, whose neighbor then evicts its last fragments.
  If that does not help either, it is refused. A plan that could deliver a row is unchanged.
- **Failed attempt:** Using those fragments whenever they leave more space. Of 400 tight pairs of backlogs, 16 delivered more, but three that drained delivered nothing.
- **Comparison:** Of 600 generated pairs with less than a few bundles of free storage, the 405 that drained still do. Of the 112 that were refused, three drained and
  two deadlocked; all five are [refused again](refused-backlogs-deadlock.md). Of the 83 that deadlocked, 26 are refused. A search over the fragment sizes of seven such plans found none that drains.
- **Open:** 59 of the 600 deadlock, 48 of them with unequal rows: see [backlog-deadlock.md](backlog-deadlock.md).
- **Cost:** A scenario with such backlogs is refused, although its other flows might be delivered.
- **Test:** The seed in `tests/protocol/test_distant_seeds.py`, `test_backlogs_that_leave_space_for_under_two_fragments_drain` and
  `test_backlogs_of_which_only_last_fragments_could_move_are_refused`.
