# Frames in flight at the restart of a paced node

A frame waits in its receiver's memory for up to a light time, so any restart [lost that much traffic](bugs/frames-in-flight-at-a-kill.md). A failover or a
rejoin restarts every node.

## Options

Only the last was built. The others were rejected on paper, by the faults that they leave.

| Where the frames are kept | Still lost |
|---|---|
| The receiver appends them to a file in the runtime directory | Those in its socket, or sent while it is down; all at a reboot or a new epoch, which deletes that directory |
| The process before the receiver's socket appends them | All at a reboot, and for a node that moves |
| The receiver's store, and the sender's memory for the gap | Those sent between a host's loss and the failover. The senders run on for up to a light time, and then restart too. |
| **The sender's store** | Those after the sender's last commit, if both ends restart. The sender then relives that interval anyway. |

The store needs no new file, permission, cleanup or sync, and its mirrors move it. [The architecture](../docs/internals/architecture.md#frames-in-flight)
has the result.

- **A cursor, not the restart time, separates old from new.** The first plan was to repeat the frames after the durable time. But a node stores its
  clock while its last receptions still await a commit point, and links tie at one time. The cursor is committed with exactly the `RECEIVE` records
  that it covers, and an overdue frame is processed at the restart.
- **Import sessions are not stored.** A block whose first segment had arrived would need a repair. Its earlier frames are repeated without their
  checkpoints and without a record.
- **Payloads are not copied or pinned.** The sender has custody, so it stores file positions and a checksum. If the extent was reused or damaged, that
  frame is dropped. The bytes move again, so no `REGENERATE` record is needed.
- **No handover for a rejoin.** It is treated as a kill, which loses the frames of at most one clock commit period: 0.2 s of wall time, or 5 s at 1,000 nodes.

## The wrong guess: frames were half of the loss

One 1,000 s pass with 600 s of delay carries 140 bundles of 1 MB. In-process; delivered bundles after a kill at 200, 630 and 900 s.

| Killed | Before | Repeated frames | And continued transfers |
|---|---|---|---|
| Receiver | 110, 49, 49 | 140, 140, 140 | 140, 140, 140 |
| Sender | 118, 93, 133 | 118, 93, 133 | 140, 140, 140 |
| Both | 118, 54, 43 | 118, 93, 133 | 140, 140, 140 |

A restarted sender resent its unconfirmed bundles first, and so spent the pass on duplicates. It now stores each transfer once its block has left, with the old
custody identifiers, and resumes the export session. The frame history could have supplied these blocks, but it lacks those that the link has lost, which
the protocol must not know. Expedited and repeated blocks, and those of short links, are still resent, which is then the safer or the cheaper choice.
[One case](bugs/open-resend-after-lazy-release.md) remains.

A third loss showed only in a failover. The lost host's node restarts up to a light time behind its neighbor, and was silent until that neighbor's plan
time. It now sends as soon as its segments would arrive after that time. On three daemons with a timeout of 5 s at `--speed 40`, the two nodes restarted 360 s apart.
The old rule delivered 137 bundles with 66 s of the pass left, and the new one 140 with 299 s left.

## Cost

`benchmarks/frame_history.py` on Halcyon, compiled without a profile, at a load of about 150 on 32 cores. Unpaced runs only test an attribute per frame.

| Per frame, three runs | Without | With |
|---|---|---|
| CPU time, virtual payloads | 13.4, 13.6, 22.2 µs | 26.1, 32.4, 37.3 µs |
| CPU time, real payloads | 584, 469, 546 µs | 492, 482, 562 µs |
| Log bytes, with the ledger | 648 | 859 |

The fullest node stored 30,000 words, of a limit of 2 million. Each receiver also sends one acknowledgement per active neighbor every 2 s.

`benchmarks/paced_delay.py --speed 240 --seconds 20 --drain-delays 3 --payload virtual` on three cores, against 25340c81 with a profile. Other work loaded
the machine (65 to 310) and its disk, which decided the tails. The measurement must be repeated on an idle machine.

| Error of the deep-space delays | 25340c81 | With the history |
|---|---|---|
| Alternating, p50 | 0.009%, 0.008%, 0.009% | 0.009%, 0.010%, 0.017% |
| Alternating, p99 | 0.17%, 0.027%, 0.24% | 0.030%, 0.091%, 7.5% |
| Both at once, with a saturated disk, p99 | 109%, 15%, 92% | 105%, 17%, 100% |

## Frames that die with their sender

Continued transfers [assumed that their frames had left](bugs/unsent-frames-at-a-kill.md).

| Rule | Result |
|---|---|
| Resend the blocks after the time up to which frames have left the process (9560dc68) | Missed the coordinator and the sockets. Deleted. |
| Continue only the transfers whose frames the receiver has confirmed | Not built. After the loss of the receiver's host, the sender would resend `failover_timeout` of traffic that the repeats supply anyway. |
| Send all stored frames after the cursor, and let the receiver drop duplicates | Not built. Each restart would read and move a light time of payloads. |
| **Send the stored frames that the receiver's inventory lacks** | No airtime. A paced receiver keeps one key per queued frame. |
| The same, without waiting for the inventory | [New frames overtook the missing ones](bugs/missing-frames-overtaken.md). The sender now waits up to 1 s, and then sends all. |

## History checks

Two on one machine passed (100 faults; seeds 11 and 13). With `--daemons 3 --failover 5 --faults 30` on three cores, seeds 12 and 14 passed. Seed 15 failed
`failover-time` only: one failover served clients 10.4 s after the timeout, against a limit of 10 s and a median of 4.9 s. Other work saturated the disk when
that run began; the cause was not traced.
