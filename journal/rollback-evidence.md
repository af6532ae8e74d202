# Evidence of a rollback

## Problem

A restore lost accepted bundles under a passed audit, although a running host still had them. Only a node compared replicas, and only those that it
used. A removed or omitted host was never asked again, and a mirror could not tell whether its last frame had been confirmed.

## A mirror's last frame

A frame went to the mirror before the store's sync. A mirror that is one frame ahead therefore meant either a restored store or a killed node.

| Option | Result |
|---|---|
| Treat every such frame as confirmed | A power loss of both hosts would later fail a sound run. Rejected on paper. |
| Send each frame after the store's sync | One line, but the two syncs of each commit no longer overlap. Rejected on paper. |
| Tell the mirror after the commit | No latency, but the client can have its answer first. Rejected on paper. |
| **The mirror syncs at once, and answers after a notice of the store's sync** | Chosen. It records the frame in an unsynced watermark, and reports it as its `confirmed_sequence`, so every existing rule applies. |

The first version counted every such frame. Two kinds may be discarded, though: those on a mirror that is no member, and those of an epoch whose clock
never started. The model found the second kind in witnesses too, where it had [failed intact runs](bugs/intact-run-fails-in-next-epoch.md). Recording the frames that such an epoch had
recovered was still too much (1 of 6,000 schedules): one of them may have reached only a mirror.

A power loss of the mirror's host within the kernel's writeback delay loses the watermark. Only the last frame is then in doubt.

## Who compares

| Option | Result |
|---|---|
| Only the host that leaves its epoch | It misses a daemon that was inactive when it returned. |
| Only the launcher, before the audit | Clients get repeated bundles until the end, and the witness may be gone by then. |
| The current hosts poll all former ones | It never ends, keeps idle daemons alive, and misses a later epoch that the restored host does not know. |
| **The leaving host, the proposer of each epoch, and the launcher** | Chosen. All three call `describe_lost_commit`. |

A failure is cleared by the next epoch, so an operator could have ended the witness and resumed. The hosts therefore record the rollback in a file of its own.
It also outlasts a second restore that removes the diverged replica before it has served. The run then needs `--force` although nothing is lost
(seed 264438, one of about 150,000 schedules), which the oracle accepts.

## The model

The oracle ended a schedule as soon as a rollback took effect while its witnesses were unreachable, and forgot a host that an epoch had omitted (K118). It now
continues, returns all hosts, perhaps lists them again, and audits. It also excuses a fork of a copied host only if neither the copy nor its proposer could reach the
original, and reports every failure of a run without a disk fault.

| Rule disabled | Drawn schedules with a violation |
|---|---|
| "lost commit" | 9 of 3,000 |
| "store's sync" | 1 of 3,000 |
| "announced epoch" | 0 of 3,000; 17 of 20 orders of its directed schedule |
| "unplanned mirror" | 3 of 600 with `--mirror-changes --failover` |
| "lagging new mirror" | 2 of 600 with `--mirror-changes --failover` |
| "retained version" | 0 of 3,000 |

K117 was a schedule whose five `limit` outcomes nobody had examined. They do have a witness: the final `resume` omits host b while it is down. All five are now `detected`.

"Retained version" still has no schedule of its own. The model's node has one frame in flight, so a replica that is behind its retained version
also lacks an acknowledged frame, or lacks nothing that a client saw. `tests/cluster/test_restore_detection.py` covers it.

The oracle was corrected in two places. A store that lacks a frame which its mirror knows it to have synced is now an old disk, even if that frame's client had no
answer. And from three hosts on, the run directory cannot prevent the rollback of a restored majority, since daemons that all answer each other never ask it (seeds 6347
and 140225 of `--group-restores --failover`). An attached launcher announces its epoch to them, which the model leaves out.

A second reader found two of these corrections too wide. With an even host count, a daemon does ask a run directory on its own machine, so a local one
is a witness again. And any disk fault excused a recorded rollback, which hid an injected false alarm in all of 300 schedules; now only an old disk
does. 800 schedules pass with both. Two tests remain weaker than before: `test_unreached_directory_...` needs one `limit` in 20 orders, and the rule
"replacement" is tested only with "lost commit" disabled too.
