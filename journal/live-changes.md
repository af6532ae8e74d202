# Changes to a live run

`control RUN apply` must change a run whose nodes have already read ahead in their future, and whose safe times can be an hour
beyond the clock. [control](control.md) has the command log. It guarantees that no node's clock passes a command's load limit before
the node has read the command. [timeline](timeline.md) has that limit.

## Successive changes in a scenario

A scenario had one branch, which is both a change and the point at which samples part.

| Option | Verdict |
|---|---|
| Merge each change into the one branch | Nodes would learn of the later one early. |
| Turn a change into plan updates and faults | Announced outages, settings and priorities have no such form, and damage would be drawn again (`whatif.md`). |
| A chain of branches under `Scenario.branch` | Every reader in the tuner takes that field as "where samples part", and an ended contact log would come back to life at a live change. |
| `Scenario.scripted_changes` before `branch`, of the same type, with `keeps_seed` | Chosen. One builder, reader and writer serve both, and the tuner sees a scenario without a branch. |

A change may precede one that is already scheduled, so the later ones are applied again, and the command is refused if one becomes invalid.
Two changes never share a time: a merged change cancels before it adds, which is not what the two did in turn. Priorities of stored
products accumulate, and a return to the flow's own priority is an explicit entry, because the bundles have been relabeled.

For 14 random networks, with and without a branch, the ledgers are byte for byte those from before this design.

## Who builds the changed input

| Option | Verdict |
|---|---|
| Each node | The planner takes seconds, and starts threads. |
| The command carries it | 45 MB of routing tables at 1,000 nodes, through the voters. |
| A request to each host before the command | It would still need another way after a failover, a restored disk or a lost file. |
| A cache per host, named by the changes, which whoever misses it fills in a subprocess | Chosen. The audit uses it too, and so imports no planner. An edited command has another name. |

Earlier revisions keep their routing tables, so a change plans once, and one with only faults not at all. The time is first searched
with contacts and crashes alone. The final `find_load_limit` on the two complete inputs decides; nothing trusts the kind of change.

## Safe times

| Option | Verdict |
|---|---|
| Take effect after every granted safe time | An isolated node has one an hour ahead, and is just the node that gets an extra pass. |
| Grant less far ahead in paced runs | Runs without commands would wake more often. |
| Revoke | Chosen. A node cuts its safe time to the load limit until its coordinator has the new graph, and then once more. |

Reported bounds cannot be revoked, but in a paced run none exceeds the admission time, so the change follows the hold, which no admission time exceeds. A
host that is still building caps its nodes' bounds at the change, and withdraws the later bounds that it derived for other hosts.

## Cost

Six hours of `stress` with 1,000 nodes at 60x, compiled, single runs at a load average of 80 to 140 on 32 cores. The nodes' CPU time is above their idle share.

| Change | First version: CPU, memory, lag | With shared objects | The command returns after |
|---|---|---|---|
| 1: an outage | 35 s, +4.9 GB, 1.5 s | 19 s, +1.8 GB, 0.6 s | 2.0 s |
| 2: a cancellation | 90 s, +5.9 GB, 2.5 s | 45 s, +2.3 GB, 1.3 s | 3.6 s |
| 3: a setting | | 45 s, +0.6 GB, 1.5 s | 4.0 s |
| 4: a priority | | 47 s, +0.5 GB, 1.4 s | 7.5 s |

In the first version each node decoded the nodes, and one forecast per change. A saved input now omits what the run's own input has. It still has
every later revision's tables, so two copies took 548 MB after those four changes. The goal of 2 s at 1,000 nodes is missed: the planner and the
lead of a link each take longer, and a build that outlasts its margin is repeated. On Halcyon a build takes 0.04 to 0.2 CPU seconds.

Nodes now load in turn, over half of the time to the load limit. Two faults then had lags of 0.4 and 0.5 s, but at a load average of 150, so the gain is not
established. It cannot help when all nodes adopt a new plan at one plan time.

### An outage of one link

`benchmarks/control_latency.py` on one day of `stress` (300,000 contacts), compiled, a single run each at a load average of 135 to 260, where
nodes lag by 0.2 to 0.4 s without any command. So only the CPU time and the memory are established. Times count from the start of the process.

| | Returns | Takes effect | Nodes' CPU above idle | Memory | Lag | Delay error, p99 |
|---|---|---|---|---|---|---|
| Before | 5.8 s | 7.7 s | 17 s | +1.7 GB | 1.5 s | 5.2% |
| After | 2.8 s | 4.1 s | 8 s | +1.0 GB | 0.4 s | 1.5% |

| Cost | Change | Its own gain |
|---|---|---|
| The coordinator granted nothing while it verified the input and sorted its contacts. | A thread does both, and the scheduler releases the GIL. | Not measured separately |
| A saved input had five copies of the contacts, in 25 files. | It refers to the equal columns of the run's input. | For 1.2 million contacts: 281 to 55 MB, and the command's build from 2.5 to 1.5 CPU s |
| A node's new list of flows wrote 2,100 reference counts. | Without product rules, it keeps the first list. | With the former: a load from 10 to 5 ms, and from 2.3 to 1.6 MB |
| A large run's first build always outlasted its margin, and was repeated. | The margin includes an estimate, and with several hosts their own builds. | One build instead of two, unless the machine is overloaded or the planner runs |

The memory is mostly pages that a node copies when it first runs this code: a second change takes 0.2 GB. The goal of 2 s is still missed. The command's imports take over 1 s, its
build 0.6 s, and the nodes have promised up to 1 s ahead.

## Evidence

- In-process, 260 random networks took 1,758 changes of all kinds, each loaded at a random time up to its limit. About a quarter began as a sample of
  a `whatif` option. All that finished had the ledgers of a fresh run, and passed the audit.
- 80 live runs, 39 of them on two or three hosts, took 531 changes. The 37 without a kill had the digest of their written scenario. The 43 with
  201 kills passed the audit. A kill is a restart in a paced ledger, so those cannot have that digest; a stopped node and a killed coordinator of one machine keep it.
- Without the revocation, the node that gets an extra pass receives a frame 20 minutes in its past.
- The tampering tests found that the audit passed a node which ignored a scripted crash, if nothing arrived during its downtime. `link.no_downtime` now fails it.
- `tune --target` kept the branches of a scenario but dropped its revisions, and its confirming run failed the audit. It now takes the plan after all changes.

## Readers of a changed scenario

A scenario has its flows, settings and revisions twice: after all changes, and before each. Several readers edited or read only one copy.

| Fault | Fix |
|---|---|
| `tune` and `sweep` cut only the final flows, so `--duration` had no effect: 78.5 MB were offered instead of 12 MB. | `select_scenario_traffic` edits the scenario without its changes, and applies them again. `run`, `check` and `links` use it too. |
| A rule whose products `--duration` or `--load` had removed made `export`, earlier changes and sweeps fail. | Such a rule is omitted when the changes are applied again. Accepting it in files would have lost the check for misspelled names. |
| A cut list kept its mean size and interval, unlike the written files, so the planner could differ. | They are computed again if rows were removed. |
| The replay that tests an outdated plan or a plan update had no revisions, so its nodes also ignored the changes' settings and products. | It has a revision that repeats the plan at each such change. |
| A setting of a change was never a candidate cause, and overrode the replay that reset it. | The candidates are the settings of all stages, and the replay omits the assignment. |
| A sample with more traffic or a single loss lost its drawn outages and measured rates, because applying the changes again restored their actual contacts. | The sample's contacts are set last. |
| `check` replayed the first settings throughout, and reported 40 MB where the run delivered 18.4 MB. `compare` and the report's subtitle omitted the later settings. | They have the changes. |

## Limits

- A new link shifts the link indexes of the ledger, and is refused.
- A listed flow without rows is not written. If `--duration` empties one that precedes another flow, the streams shift, and `export` warns that the digest differs.
- The read-ahead of a link includes twice the range of its hop's delays over the whole plan. On a plan of months that is most of the lead.
