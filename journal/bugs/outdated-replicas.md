# An outdated store or mirror rolled a run back, and the audit passed

**Found by** an independent test of 8896c97, stores and operator parts: `stores-move-back-opens-stale-store`,
`stores-old-disk-serves-earlier-epoch`, `stores-swapped-addresses-roll-back-run`, `operator-stale-mirror-rolls-back-run`,
`operator-detached-run-restarts-empty`, `operator-interrupted-migration-loses-stores`.

**Symptom.** After documented `resume --hosts` steps, nodes continued from a replica of an earlier epoch, or from a new empty
store. Accepted bundles were in no ledger, and `stop` exited with 0. In the last case, the run failed for good with intact disks.

**Cause.** Nothing recorded which replica was complete in which epoch. The launcher counted an assigned mirror as a copy, forgot
omitted hosts, and took its own `has_started` for the state of the stores. No one checked which disk answered at an address.

**Fix.** The rules in [storage](../../docs/internals/storage.md#which-replica-is-current). Frames record their incarnations, replicas have an
identity, hosts record an epoch before its clock starts, and `plan_epoch` places nodes by the hosts' inventories. A mirror refuses a
node that expects another host. A restarted daemon asks its present and former peers before it starts a node, and a launcher
kills the nodes of an earlier epoch.

**Rejected.** Letting the launcher commit each epoch: daemons must start the clock without one. Counting every durable frame as
confirmed: an epoch that never served may be dropped, and its replicas would then look diverged. The search showed that a first
version let an outdated hosts file rename a disk to another known host, after which the correct file was refused.

**Cost.** Two more syncs per replica and epoch, one frame per start of an unmirrored node, and one request to each host before the
clock starts. A restarted daemon waits up to 6 s for a silent peer. A host that is lost before any other host can disprove
service makes the run fail, although it may have had no client. Frames have two more fields; the format version is unchanged.

**Remaining.** A backup from the required epoch, together with the loss or rollback of the other replica, cannot be detected. The search
therefore injects such a backup only beside an intact replica on another host.

**Tests.** `tests/cluster/test_returning_hosts.py`, `tests/emulator/test_mirror_ownership.py`,
`tests/verification/test_replica_model.py`.
