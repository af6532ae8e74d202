# Failover on real machines

**Question.** Local daemons share one kernel, page cache and clock. Does a paced run without an operator keep every promise when a machine
loses its unsynced writes with its power, when a disk is destroyed, and when a second machine fails during the first failover?

**Method.** `verification/machine_failover.py` on five hosts of two cores, the fewest that survive two losses, and a sixth for the clients.

**Result** (043f5b58, one run, seed 41, no launcher, `failover_timeout` 10 s). All promises held for 20,417 submissions.

| Second | Fault | Clients are served again |
|---|---|---|
| 8 | host1 is destroyed | |
| 19.5 | host2 loses power during that failover, and its daemon is back at 62 | At 76, 14 s after host2 |
| 100 | host0, with three of the seven nodes, loses power | After 18.9 s; the other nodes pause for 7.5 s |

No epoch began while host2 was down, and the daemons said why: one node's store and one of its mirrors were on the two lost hosts,
and its other mirror may lag. Commits on two of three replicas survive one loss at a time. The probes also reported a pause of 7 s when the check ended. That was the stop: no node answers between its close and the
end of the collection, after which the ended run opens receivers. Local daemons show the same gap, of 2 to 3 s, without any fault. Partitions and unpaced runs were not tested on these machines.
