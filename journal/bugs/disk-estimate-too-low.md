# The disk estimate was too low for small runs, and far too high for large ones

**Found by** the measurements in [resource estimates](../resource-estimates.md), and by a [lunar plan](../payloads-on-many-nodes.md).

**How it showed.** With real payloads, `check` expected 0.7 to 0.8 times the peak of several chains, and 5.2 GB for half a day of `products` that took 6.1 GB,
so `run` gave no warning. For a lunar day of 1,000 nodes it expected 89 GB and warned, although the payload files took 12 to 16 GB.

**Cause.** The estimate of a small run counted allocated bytes, but a payload file is up to 1.7 times as large. That of a large run timed the syncs by its
ledger records, so a plan with few records and many bytes seemed to end before any space was reused.

**Fix.** A small run's files are 1.4 times their allocated bytes, a measured factor. A large run retains at most what a disk writes in a period and a sync. The six recorded chains now have
0.94 to 1.45 times their peak, two `products` plans 1.1, and the lunar day 28 GB. The upper bound still rests on its measured factor, and a full disk still fails a run after 60 s.

**Tests.** `test_disk_bounds_enclose_the_measured_peak` and `test_released_bytes_of_many_nodes_are_limited_by_the_disk_rate` in `tests/cluster/test_resource_estimates.py`.
