# One epoch record, agreed by a majority

## Problem

A launcher numbered an epoch as the last one plus 1, and several checks then tried to tell from the hosts' disks which epoch had
served. Each check had closed one sequence of failures. These still ended in a passed audit at c035798:

- Two run directories each resumed on one of two hosts. Both became epoch 1, and both delivered the same bundle.
- A run was rebuilt from a host that it had left. One file was lost, and another arrived twice.
- A sole host was restored from a disk image, and restarted its old stores.

One host of two sufficed to begin an epoch, and no check on that host can see what the other has done.

## Options

| Option | Result |
|---|---|
| Record on a host that its epoch is superseded | Closes the second sequence only if the host has met the later epoch. Rejected on paper. |
| etcd, ZooKeeper or Consul | Users would run another server, with a second set of keys and ports. Rejected on paper. |
| PySyncObj 0.3.17, Raft in 4,774 lines of Python | Its source was read, not run. It unpickles what peers send, which the project forbids. It writes its vote without `fsync`, and reads a damaged file as no vote. It has its own listener, and every voter is a live process, which a run directory is not. It has no rule for an old disk. |
| CASPaxos, one register with a changing set of voters | Changing that set takes extra rounds with joint majorities, and most epochs change it. |
| Single-decree Paxos for each next record | Chosen. The voters of a record choose its successor, so a change of voters needs no further rule. The rules are 310 lines without I/O. |

A run changes its record a few times, so there is no leader and no log. On three loopback daemons of a machine with a load of 33 on
32 cores, reading the voters took 20 ms and one change 33 ms (medians of 20; at most 40 and 75 ms). No commit touches the record.

## Decisions

- **A layout on disk implies a record.** `run.json` and an assignment hold only chosen layouts, so a new voter needs no further file, and a
  damaged `voter.json` equals an old disk.
- **A restarted voter is untrusted,** and refuses promises until it has been given the merged state of the voters that count. Three
  details protect that. The voters are read twice, because only an answer from after the restart is certain to include what it lost. The
  update names the voter's incarnation. And a voter accepts only the ballot that it has promised, never a higher one.
- **An empty disk never counts,** even if all hosts answer. Otherwise two hosts without their run directory would continue from the
  one that the run had left, beside an erased successor. That case cannot be told from a replaced disk, so both need `--force`.
- **The directory's vote is bound to its inode and to the ctime of one file.** A rename preserves both, and no copy does. The inode alone
  is often reused by a restore into the same path, and the device number can change at a reboot.
- **A voter is wherever its state is.** A rebuild asks the original directory if that is on the same machine, and a daemon reads it
  likewise. Two hosts thus rejoin without a launcher in the common case. Counting two daemons as "all voters" would have done so always, but a
  restored host and one that was cut off would then restart an epoch that the first and the directory had superseded.
- **The mark of `--force` is in the ledgers,** under their checksum. `lighttime audit` reads only `input/` and `ledger/`, so a mark in
  `run.json` would vanish with a copy of the results. The layout carries it into later epochs and rebuilds.
- **`served.json` stays,** as each host's own decision that its nodes have left a fast-forward. It precedes the agreement on the clock.
- **Epochs of earlier releases** imply a record that does not say whether the clock has started. `migrations/unagreed_epochs.py` derives
  that by the old rule, and the first `resume` begins an agreed epoch.

Deleted: `witness_names`, `fallback_epoch`, `lacks_replicas` and `former_hosts` of the layout, `may_have_served`, `check_rollback`, the ctime of a
sole host's assignment, and `restore_layout`. The cluster package still grew, by the voters and their I/O.

## Wrong guesses

The model check (`verification/replica_model.py`) and independent testers found these in the first version:

- An attached launcher vouched for restarted voters as `resume` does. One that had been cut off could thereby revive a superseded epoch.
- The directory's record was taken as proof that a clock had not started. But two daemons agree on the start without it, and one of them can
  then be restored. The directory does know that all hosts had the epoch, so the epoch now counts as started unless a host with a replica still
  has it. A narrower condition, that some host shows an older epoch, missed an omitted host. Without mirrors, one host can have every
  replica, and its disk could then not return after a `resume` without it. A majority of voters that still have the epoch therefore rules the start out too.
- An interrupted deployment was completed on any empty hosts. With two of three erased and the third cut off, that forked the run.
- A restarted daemon trusted its disk if its supervisor was still alive. A backup can be copied over the files meanwhile.
- An omitted host voted, but nobody read its mirrors or watermarks, so a restored store continued beside a live witness of its rollback.
  `resume` now compares sequence numbers if an omitted host answers.
- A host whose name had moved to another address was not asked, although it still ran with later commits.
- A voter waited for disk space like any control file, so one full host blocked the `resume` that omitted it.
- One host was restored and a second lost. The third showed that the first was old, but only to the nodes that it mirrored.
  The first remedy compared only hosts whose daemons had restarted, and so missed a restore under the daemon of a failed run.
  The second lost its evidence when the host [caught up in part](catch-up-targets.md).
- A dead host without replicas blocked the collection, so a further voter made a run less available. Once the collection
  skipped it, such a host came back to an ended run and polled its peers for ever; it now leaves when it finds them closed and inactive.
- A host that was erased during a `resume` was given the served epoch again.

[Failover](failover.md) is one more caller of `propose_record`.
