# Commands to a paced run

## Problem

A paced run's clock was `(now - origin) * speed` in every node. A rehearsal needs to pause it, to change its speed and to change the
plan. All nodes must obey a command at one plan time, although hosts share no clock, and any process can die between two steps. Agreement
alone is not enough: a majority can choose a command while a host outside it runs past its time.

## Options

These were compared on paper; only the last was built.

| Keeping a host from passing the command's time | Why not, or why |
|---|---|
| Choose a time far enough ahead, and send the command | Safety would depend on a timer. A paused daemon's nodes keep running. |
| Hosts run only up to a horizon that a majority renews | Runs without commands would stall whenever a renewal is a second late. A longer horizon delays every command. |
| Send commands through the coordinators' rounds | They are not durable, and hosts without nodes take no part, so it would be a second agreement. |
| Two records: a hold, then the command | Twice the rounds and syncs, and the proposer still has to ask every host whether it has the first. |
| **The hold is part of Paxos's promise** | One round trip gives the promise, the hold and the host's time. Nothing is accepted unless all hosts with nodes hold, so whoever later completes an accepted value inherits that. The next record, whatever it is, ends the hold. |

The price is that a command is refused while a host with nodes does not answer. Its neighbors wait for it then anyway.

| Question | Choice |
|---|---|
| The clock | Hosts still exchange only the elapsed wall time, and plan time is a function of it and of the log. A `continue` records its elapsed time. Moving the origin at each command would break the rule that the most advanced clock wins. |
| A lost clock | It restarts no earlier than the last command. The stored plan times are older than a pause, so the run would otherwise run up to it again. |
| Lags and link delays | In wall time without pauses. Otherwise each frame in flight during a pause would count as late. |
| Commands across epochs | In the next `Layout`. A layout implies a record, so with the commands only in the record, two different values would share a version. |
| A slow `apply` | Prepared before the hold, for a time 1 s ahead, and again with a larger margin if the clock has passed its limit. Preparing it under the hold would stall the run, and the hosts' timeout would end the hold first. |
| One machine | A file and a lock. It has no voters, and its stores are on the same disk. |
| A second `pause` | Refused, so that the log has only commands with an effect. |

## What a pause broke

| Assumption | Fix |
|---|---|
| The admission time advances with the clock. After 3,600x, a node had promised over two plan minutes without client traffic. | It is limited to the clock's value two wall periods ahead, plus 1 ms of plan time. |
| The clock separates the creation times before a restart from those after it. | They continue from the latest recovered one. |
| An idle node asks for a grant when its admission time advances. | It also asks until its safe time passes the pause. |
| No progress for 5 s is a stall, and shortens the wait of a `stop` for a silent host. | Being at the pause's time counts as progress. |

A wrong guess: taking the admission period from the last known speed. Half a second before a change from 3,600x to 1x, nodes would
refresh their promise every 6 µs.

## What an independent fault test found

It stopped or killed `control` after any subset of the `Prepare`, `Accept` or `Learn` requests, injected host faults meanwhile, and compared
the nodes' plan times in shared memory with a clock that it computed from the final log.

| Fault | Cause | Fix |
|---|---|---|
| After a restore in place, nodes ran 450 s and 2,389 s past a pause. | The hold time was only in `commands.json`, so the daemon took a later one. A node that restarted before the daemon had rewritten the file read the old log. | Processes read a copy in the runtime directory. A restarted daemon publishes nothing until it is up to date. Keeping the hold in the daemon's memory fixed only the first case. |
| After 100,000x and then 1x, a change took effect 4,000 s late. Above 500 nodes, by the code, a lower speed also delayed client bundles. | An admission time could exceed the time of a command, so a change allowed for the highest speed of the run. | A hold returns a time that no admission time exceeds: 1 s ahead at 1,000 nodes. A bound per segment would have kept the 4,000 s for as long. |
| With one of two hosts down, a killed `control` held the clock until the next command. | The majority needed the run directory, in which daemons do not write. | The launcher ends holds too. |
| On one machine, a `control` that was killed while it withdrew its command left the hold. | The file had its former content, which the supervisor had already announced. | The supervisor compares the file's ctime. |

## Measurements

`stress`, 1,000 nodes at 60x, compiled, on 32 cores with a load of 50 to 80 from other work. One run:

| Command | From the call to the effect | The whole `lighttime control` | Lag afterwards |
|---|---|---|---|
| `pause` (4), `continue` (3), `speed` (2) | 0.54 to 0.55 s | 1.15 to 1.53 s | at most 7 ms |
| `apply` of an outage | Returned after 2.5 s; the earliest effect was 2.3 s later | 3.3 s | 1.6 s, while all nodes loaded it |

That lag put 107 of 19,900 receptions off by 0.2 to 1.2 s. No other reception was off by 0.2 s. In this run `status` showed all nodes at a pause only 1.5 s
after it, because a paused node woke once a second. It now wakes every 0.1 s until it has published that time.

The history check with `--commands`, uncompiled, found no violation:

| Setup | Faults | Confirmed commands | Refused | Unknown result |
|---|---|---|---|---|
| One machine, with full disks and power losses | 109 | 48 | 82 | 11 |
| Three daemons, with old and empty disks, and lost run directories | 88 | 107 | 144 | 1 |
| Three daemons with failovers and partitions | 50 | 73 | 30 | 2 |

The replica model does not have commands; `tests/cluster/test_consensus.py` has their interleavings with a dead proposer and a restored voter.
