# Supervising node processes

## Problem

The launcher, a daemon and any node may be killed or paused. An unscripted restart of a node changes
the digest, so the death of any other process should restart no node. Yet two incarnations of one
node must never run, and `stop` must leave nothing behind.

## Options

Only the last was built; the first two were rejected on paper.

1. Nodes die with their parent (`PR_SET_PDEATHSIG`). Simple, but a killed daemon would reboot every
   node of its host, and the fork at a scripted crash clears the setting.
2. Pid files and a control socket to the parent. Pids are reused after a reboot, and `status` would
   hang on a paused parent, when it is needed most.
3. State that no process owns. Each node's process group holds an open file description lock whose
   length is its group id, so one `F_OFD_GETLK` says whether it lives and whom to signal. Progress is
   a shared table, and requests are marker files. Every operation is idempotent, so `run`, `resume`
   and `stop` are the same loop, and several can be attached at once.

The daemon has threads, so it forks no node. It starts one thread-free supervisor per run. On one
machine the launcher starts the supervisor before it loads the scenario, so that the two overlap.

Moving nodes restarts all nodes in a new epoch, instead of updating the addresses in live ones. It
loses the frames in flight, which custody repairs, and keeps each process's configuration constant.

## Fault runs on three machines

Three virtual machines with 2 cores each, a round trip of 3 ms at best, real payloads and mirrors.
Each case ran once. Every audit passed, and every offered byte was delivered.

| Scenario | Faults | Wall time | Digest |
|---|---|---|---|
| Halcyon, 3 GB | none; one machine, including first-use compilation | 24.7 s | reference |
| Halcyon, 3 GB | none | 54.2 s | same |
| Halcyon, 3 GB | 20 s partition during start-up, 15 s pause of a host, a clock set 3 h ahead, 10 s one-way partition, 8 s at 100 IOPS | 110.8 s | same |
| `stress`, 40 nodes | all hosts cut from each other for 22 s | 49.3 s | same as in-process |
| Halcyon, 6 GB | power loss on one host; another destroyed and replaced | 205.8 s | 12 restarts |
| Halcyon, 6 GB | power loss on all hosts and the launcher; an old disk restored; the nodes of a partitioned, live host moved | 156.3 s | 20 restarts |

After the first power loss, plan time advanced again 5 to 13 s after the daemon was started. In the
last case, the partitioned host's daemon killed its two superseded nodes within 15 s of the heal.
Nine nodes run slower on three machines than on one.

## Wrong guesses

- Every store error first ended the run at once. A running node can find corruption that its next
  recovery repairs from the mirror, so only fencing is now fatal at once; other errors get three
  attempts.
- A missing supervisor lock was reported as a dead supervisor. On first use the supervisor compiles
  its kernels for several seconds before it takes the lock, so a healthy start printed a false alarm.
- A non-empty node log was reported as an error. Nodes also log that they wait for a mirror, which
  is normal when hosts start at different speeds. The warning now follows the exception count.

## Restart counts of moved nodes

Each host counted the starts of its nodes in its own snapshot, so a moved node began again at 0: after two failovers and a kill, the counts were
1, 2 and 3. The launcher's snapshot cannot fix that, because a failover needs no launcher. The proposer of an epoch now puts the counts in its
`Layout`. It takes them from the inventories and, for a lost disk, from the heartbeats or the run directory's snapshot. A restart
between the last of those and the loss of the host is unknown to everyone.

## Forking on several cores

Forking 1,000 nodes took 12 s of the supervisor's system time, in series. Intermediate parents, one
per core, now fork a share each and exit, and the supervisor adopts their children. On 5 cores, 400
forks of a warm supervisor took 0.88 and 0.85 s, against 2.26 and 1.84 s.
