# Failover on real machines

**Question.** Local daemons share one kernel, page cache and clock. Does a paced run without an operator keep every promise when a machine
loses its unsynced writes with its power, when a disk is destroyed, and when a second machine fails during the first failover?

**Method.** `verification/machine_failover.py` on five hosts of two cores, the fewest that survive two losses, and a sixth for the clients.
