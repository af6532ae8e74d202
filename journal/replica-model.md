# The model of epochs and replicas

## Problem

Release 0.4.0 had six known sequences that lose or repeat a bundle under a passed audit, and its model check
passed. That model could not find them. It had one run directory, no partitions and no unmirrored
runs. It checked only losses, counted only the bundles of the launcher's current epoch, and injected a disk that looks current only after a repair,
and alone. Its assumptions were the very rules under test.

## First step: find the six with the old rules

`experiments/replica_model_0_4.py` runs on c035798. It calls that commit's `plan_epoch`, `may_have_served`, `check_rollback`,
`describe_takeover` and `ReplicaSelection`. Any running node may serve, as it does for a TCPCL peer. A schedule is a list of
actions, so it can be shrunk. For each case the search draws from a subset of the actions, and prints the first shrunk
trace of that kind. It is therefore directed: it shows that the model contains each case, not that a blind search would name it.
The whole search takes 200 s.

| Case | Seed | Trace, without idle actions | Result |
|---|---|---|---|
| Two directories share an epoch | 41 | `resume second` on b; a logs that epoch 0 is superseded; `resume run` on a | Both serve an epoch 1; loss |
| A rebuild serves a superseded epoch | 93 | `resume` on a; b logs that epoch 0 is superseded; the directory is lost; `resume` on b | Loss |
| An unmirrored host is restored | 17 | Back up a under the clock; restore its files | Repeat |
| A sole host is restored from an image | 59 | `resume` on a; back up a; `resume` on a and c; restore a | Epoch 1 serves again; loss |
| An open store is restored, and its mirror is lost | 267 | Back up a; restore its store and kill the node; erase b; `resume` | Repeat |
| A host is restored after a failed `resume` | 3310 | Unmirrored. Back up b before the clock; erase b; `resume` fails; restore b; `resume` | Loss |

The last case was not found in 10,000 seeds while the first action ran for one of three fixed step counts. Its backup must fall between the
store's first frame and the clock, a window of a few steps. A uniformly drawn count found it.

With the epoch record and the witnesses, five of them are refused or fail the run. The fifth is the stated limit, unless a client presents its
receipt: the mirror was the only witness.

## The oracle

"No surviving witness" is easy to state too generously: a design that witnesses nothing would satisfy it. So the oracle
tracks who has recorded each commit and each epoch record, requires another host's record before each confirmation, and excuses a
contradiction only if an old disk has removed that very fact from all witnesses. docs/internals/verification.md has the table. Four
versions were too generous, and each was tightened after reading shrunk traces of the outcome `limit`, or after a disabled rule went
unnoticed:

- It excused a store that had skipped a whole started epoch if that epoch's only host was restored, although the record shows the start.
- It forgot that a host which has detected a rollback is a witness of it.
- It ignored that a run directory knows whether it has deployed an epoch.
- It took an omitted host for lost although that host answered, and even voted.

Ending a schedule as soon as a fault makes a rollback undetectable would have been simpler, but would have hidden all four.

Of 6,000 schedules from seed 710,000, 184 ended at the limit. In five, a running host of the newest epoch had the lost fact on its disk. In four
of those, a sole host was restored and `resume` did not ask the hosts of a later epoch, or the witness was cut off. In the fifth, it had been omitted
while unreachable, and was listed again after the rollback.

## What it found in the new design

| Sequence | Result | Rule | Found by |
|---|---|---|---|
| An attached launcher vouches for a restored voter after another directory has taken over | Two epochs serve | Only an operator's command vouches | Reading |
| A sole host's epoch starts after its launcher has died; the host is restored | Loss, which 0.4.0 had reported | A deployed epoch counts as started unless a replica's host still has its assignment | An excused trace |
| The same, but `resume` omits the restored host | Loss | The first version of that rule also required a listed host with an older assignment | Seed 3418 |
| `resume` completes an interrupted installation, and then refuses | A refusal changes disks | Install only if that gives a majority | Seed 71 |
| The same after a takeover, on erased hosts | Two epochs serve, without any restore | Install only if all hosts answer | Reading; then a schedule |
| A host is erased between the survey and the deployment | It serves from an empty store | Never install a deployed epoch on an empty disk | Seed 2872 |
| A self-mirrored host with a witness is restored, and gets a mirror elsewhere | Loss | The first recovery asks former witnesses | Seed 18556 |
| A witness reveals a rollback, and the next `resume` omits it | Loss under a passed audit | Seal the witnessed frame into the local watermark | Seed 403, in the check of `--force` |
| A host is restored, and `resume` omits its mirror's host, which answers | Loss under a passed audit | Compare the omitted voters' sequence numbers with the listed hosts' | Excused traces |
| That comparison sees a mirror that is one frame ahead of its running store | A sound `resume` is refused | Read the listed hosts again for some seconds | A test's schedule |
| The survey loses the request to a listed host, which alone knows that a restored host's epoch has started | Loss under a passed audit | Repeat the attempt until every listed host has answered | Seed 624118 |
| A restored host catches up in part, and `resume` omits a lost mirror | Loss under a passed audit | [Catch-up targets](catch-up-targets.md) | A tester; the model had no host with two mirror hosts, and its oracle excused the loss |
| A daemon restarts beside a live supervisor, after its files were overwritten in place | A trusted voter with an old disk | Distrust the disk after every restart | Reading; not modelled |

Over 300,000 schedules ran in all. Their other reports, about twenty, were faults of the oracle: it missed a repeated acceptance, a copy's
facts or an acceptance that a restore had removed, or took a diverged replica for sufficient. Three of them widened the limit, which
docs/internals/verification.md states: a copy that votes beside its original, an emptied voter that receives a known epoch from a directory that has not
recorded deploying it, and an incomplete replica, which `resume` does not see.

One sequence stays open. In seed 508687, a host's disk is copied, and the copy is listed while the original runs. One launcher has the votes of
a and the original, and a concurrent one those of the copy and the run directory. Both choose an epoch 1, although a answers both. Majorities intersect only
if a name is one disk. Refusing when two daemons answer under one name would close it while both are reachable; that is not built, and the oracle excuses the fork.

These seeds are those of the model at the time. The tests have schedules instead, because any change of a procedure's requests changes every seed.

## Options

- **Exhaustive search.** Four hosts, two directories and two nodes with their terms and ballots are far beyond it, and a
  separate abstract model would not run the product's code. The proposers are generators, so the model runs them as they are.
- **Running `resume` itself in threads.** It would remove the restated order of steps, at the price of replacing private functions of
  five modules. Not built. The restated steps name the function that they follow.
- **Random interleaving alone.** Two proposers must both accept before either announces, and 300 orders of one schedule never did that. In 2,500 to
  3,000 drawn schedules it missed eight of 23 disabled rules, two of them for an oracle that was too generous. The action `pause` holds a proposer
  before one type of request. With it, a short schedule exposes each rule within eight orders.
- **Counting empty voters** as a disabled rule changes nothing, since an empty disk has no vote to give. It was dropped from the list.

## Liveness

After the faults, one host may stay down for good. The oracle decides from the disks whether there is a majority and a sufficient replica of each
node, and `resume` must then deploy an epoch in which every node serves. Its first version accepted service by the old epoch's nodes, which
would have hidden a refusal. Three stops are by design:

- An epoch that is chosen needs a majority of its own voters. If its only host dies before it has served, only `--force` continues.
- If a deployed epoch never started, and all its replicas' hosts are restored or omitted, nothing shows that, so the run fails.
- If a node's only replica is on a disk that another replica shows to be old, `resume` refuses, even if that node had not committed since.
