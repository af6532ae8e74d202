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

## Changes

[recovery-scans](recovery-scans.md) removes the log scans. The changes below were measured in two groups, so the last column has counts and timelines, not separate runs.

| Change | What it removes | Evidence |
|---|---|---|
| Sessions are threads of two workers per core | A fork per session, made in turn by one process; a limit of eight handshakes, whose slots starved nodes held | Per mirror: 450 page faults instead of 1,900 per session, and 0.23 MB instead of 5 MB |
| A node keeps the connection of its recovery | Half of all sessions, and each mirror's second verification of its ledger and payloads | 2,000 sessions instead of 4,000 |
| The daemon holds a connection until the mirror server listens | A sleep of 2 to 7 s after one refused connection | Not measured alone |
| A spare supervisor warms up while an epoch is expected or unconfirmed, and a host rejoins only once it is ready | Imports; on another processor than the build's, Numba compiles for 26 s | A fresh machine compiled for 27 s while the run served, and began its forks 3 s after the installation |
| That supervisor also compiles the kernels of the heap template | A compilation at a host's first epoch with 200 nodes | From the status table to the first fork: 3.5 s, then 1 s |
| The daemon decodes its assignment once, and builds no `HostState` per connection | Interpreter time that 1,300 client retries per second took from the change of epoch | Routing had 39% of the daemon's samples, and then 16% (other machines) |
| A link decodes only the last two frames | Two more decodings of each log | Not measured alone |
| A store takes the payload file of its host's former mirror by a hard link | A copy through TLS, its sync, and the disk space | 1.2 GB on the surviving host, which had 0.78 GB of payloads; not timed alone |
| A rejoin moves at most 256 MiB of payloads to a host | Clients waited for the transfer of all stores | With 4.16 GB, 25 of 326 nodes stayed, and got their mirrors while the run served |

Rejected, and not built:

- **One threaded server.** All mirrors would share one interpreter lock ([mirroring](mirroring.md)). Up to two sessions per core still get a process each.
- **Renaming a mirror's directory to the store.** A store alone is a read quorum, and a mirror may lag, so that must follow the comparison. A crash between the rename and the
  new `identity` would then leave neither replica in the inventory. With a link, the mirror stays valid until the store and another mirror are complete.
- **A second epoch that moves the large stores once their mirrors are copied.** It would stop all clients again, only to balance the load.
- **A faster retry.** Refusals cost the daemon the interpreter time that it needs to start the server.

**Wrong guesses.** Loading the input seemed worth moving into the spare supervisor, but it and the template take 1 s together. A node's start seemed to hide one large cost, but its profile
is flat: 4 ms per handshake, 13 ms for the copy of a small store, and about as much kernel time as user time, half of it in page faults.

## Where the time goes now

Three eight-core VMs and a two-core client, profile-guided builds, the same clients, `stress` with 1,000 nodes (about 105, 565 and 330 per host) and the new seeds 211 and 212.
The runs are in their order, on one cluster whose hosts were replaced twice; the new build is 5fb54029 without the commits of its last ten minutes. A reboot is a power loss that also drops shared memory and the page cache. Faults came
within the first seven minutes of a run. Each figure is the longest wait of a submission, in seconds. *Steal* is the share of the busiest host's cores that the hypervisor withheld meanwhile.

| Run | Reboot of 565 nodes, 3 s | Host lost (30 s of it are the timeout) | Rejoin | Partition of 25 s | Steal |
|---|---|---|---|---|---|
| Target | 20 | 45, then 40 | 15 | | |
| New, 211 | 17.4, 17.8 | 43.3 (326 nodes, cut off); **49.1** (569, destroyed) | **15.6**; **34.2** (fresh machine, 569 nodes) | 37.2 | 0% to 5%; 28% on the fresh machine |
| aabbd0fe, 211 | 42.2 | 63.2 | 33.0 | | Not computed |
| New, 212 | 14.0; 16.0 for all hosts | **50.7** (339) | **About 26** | About 37 | 25% to 52% |
| aabbd0fe, 212 | 31.5 | 99.4 | | | Not computed |
| New, 211, with 4.16 GB in custody on the host | | **50.9** (326, destroyed) | **23.5** (fresh machine) | | 1% to 15% |
| New, 212 | **20.6** | **51.1** (339) | **19.9** | | 11% to 27% |

In the first run with seed 212, the partition began before all clients had returned from the rejoin, so both figures come from the hosts' timelines and the last answer.
An earlier cluster had seed 7, no profile, and the changes up to the daemon's: a reboot took 15.3 s, two lost hosts 50.2 s (with the template's compilation) and 43.1 s, and a rejoin 14.7 s.

In each of the four new runs, the audit passed, and every accepted bundle was received once and intact, reported or extracted. No client got an error; with aabbd0fe, clients
got `NodeUnreachableError` in both runs. The reboots of aabbd0fe took far less than the 116 s above, which were measured later in a run.

| Seconds after the timeout or fault; first run | Proposal chosen | Old processes gone | Half, all nodes forked | Half, 90%, all stores synced | Clock | Clients | Busiest host, from its forks on: user, kernel, disk, idle |
|---|---|---|---|---|---|---|---|
| Host with 326 nodes lost | 2.4 | 4 | 6, 9 | 8, 10, 11 | 12 | 13.3 | 35%, 46%, 3%, 13% |
| Host with 569 nodes destroyed | 2.9 | 4 | 7, 10 | 11, 16, 16 | 17 | 19.1 | 39%, 48%, 3%, 8% |
| Reboot | 7, with the disk check | | 12, 16 | 12, 15, 16 | | 17.4 | 37%, 53%, 1%, 2% |
| Rejoin, from the proposal | | 2 | 5, 8 | 9, 12, 13 | 14 | 15.6 | 41%, 45%, 4%, 4% |

**The reboot meets its target, except once under steal. A lost host and a rejoin do not, except for a lost host of 326 nodes without steal.** What binds:

- **The CPU time of the nodes' start on the busiest host,** 7 to 12 s, for which the others wait. In a profile of 14 s on that host, 429 nodes took 32 s, the mirror workers 18 s, and the daemon and the
  supervisor's forks 12 s. TLS was 8 s of that, and page faults 8 s. The nodes of a lost host move together, so one host can have 674 and the other 326.
- **Serial steps of about 6 s:** the proposal's two readings of all replicas (2 s, and 0.5 s of detection), the exit of the old processes (1.3 s), the supervisor's input and template (1 s), and the start of the clock.
  That start takes 0.3 to 0.8 s, but five times it took about 2 s, with three writes of a voter's record where that was sampled; the launcher and a daemon probably obstruct each other.
- **Every node restarts in a new epoch.** Reaching the timeout plus 10 s needs the nodes of the surviving hosts to enter it without a restart, which changes the fencing.

After a partition of 25 s, clients wait another 12 s, probably for the mirror links' retry delay and TCP's backoff; that was not traced.

**Costs.** A killed worker ends up to 64 sessions. A spare supervisor lives for up to 30 s after it was last needed. A rejoin can leave the hosts unbalanced, and the returned host keeps its outdated
copy of each store that stays. In the first 30 s after a start, the slowest 1% of submissions took 82 to 345 ms in three new runs, against 54 ms in one of aabbd0fe; steal and
other commits confound that, and the earlier cluster had 65 ms.

**Checks.** The replica model passed 400 schedules with `--failover --mirror-changes`; it has neither the hard link nor the limit of a rejoin. The history check passed with `--daemons 3 --failover 5`
(seed 12, 59,479 submissions). With `--daemons 3` and seed 13 it failed `mirror` once: 78 answers per second instead of 251, while another test shared its six cores. All clients were slow for 5 s and
none stopped. The same seed passed without that test, which does not prove the cause.
