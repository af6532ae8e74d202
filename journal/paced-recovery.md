# Recovery of 1,000 paced nodes

**Problem.** With 1,000 paced nodes on three hosts, a lost host, a reboot or a rejoin stopped clients for longer than their default timeout of 60 s.
The targets are `failover_timeout` plus 15 s (then 10 s) after a lost host, 20 s after a reboot of 3 s, and 15 s after a rejoin.

## Where the time went

aabbd0fe, `generate stress --nodes 1000 --days 1 --seed 7`, `--speed 60 --payload virtual`, on three eight-core VMs with 109, 571 and 320 nodes, and about 75
client submissions per second. One run each; seconds from the fault until all clients are served.

| Fault | Total | Limit | Detection or outage | Log scans | Kill, install, fork | Stores and mirror sessions | Clock, clients |
|---|---|---|---|---|---|---|---|
| Partition of 320 nodes | 93 | 38 | 30 | 25 | 9 | 28 | 2 |
| Host with 320 nodes and 4.16 GB destroyed | 79 | 38 | 30 | 17 | 6 | 26 | 1 |
| Power loss of 571 nodes | 116 | 11 | 3 | 74 | 6 | 32 | 1 |
| Partition of 25 s | 117 | 33 | 25 | 78 | 4 | 9 | 1 |
| Rejoin | 42 | 8 | | | 15 | 26 | 1 |
| Rejoin of an empty, fresh machine, 4.16 GB | 71 | 8 | | | 39 | 31 | 1 |

**The limit** is the detection or outage plus about 8 s: 571 nodes of 55 ms each on eight cores are 4 s, the supervisor's input and forks 2 s, and the kill, the agreement
and the clients' reconnection 2 s. The cores were half idle during "stores and mirror sessions".

25340c81 on three local daemons with two cores each, 250 nodes (the same number per core), `failover_timeout` 8 s, and the same clients. Other work kept those cores
60% busy (load average 190 to 260 on 32 cores), so the CPU times are more reliable than the wall times.

| Seconds after the fault | Processes killed | Half, all nodes forked | Half, 90%, all stores synced | Half, 90%, all mirrors synced | Clock runs |
|---|---|---|---|---|---|
| Host with 106 nodes lost | 13 | 15, 17 | 21, 29, 32 | 27, 31, 33 | 34 |
| Rejoin, from the kill | 2 | 7, 9 | 10, 15, 18 | 12, 16, 17 | 18 |

| Work in one recovery | CPU time | Page faults | Count at 1,000 nodes on three hosts |
|---|---|---|---|
| A node, from its fork until it runs | 40 to 65 ms | 3,000 | 1,000 |
| A mirror session: fork, handshake, replica | 25 to 35 ms | 1,900 | 4,000, since a node connects twice to each mirror |

So mirror sessions are two thirds of the work, and one process per host forks them in turn. The last nodes are last because they wait for that process, or because their
first connection came before a mirror server listened, after which they sleep for 5 ms per mirror of that host (4.5 s with 891).

## Question for separate machines

Local daemons share a kernel, a disk journal and their cores. What do nodes wait for on three machines, what does a machine spend its first 26 s on, and do the
changes below meet the targets there?
