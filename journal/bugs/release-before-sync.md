# An unpaced node wrote a release before the next hop had synced its copy

- **Cases:** `replay-known-k5-release-before-next-hop-sync`.
- **Found by:** an independent test of 8896c97, replay part (K5).
- **Symptom:** In a fault-free chain, 40 to 44% of 7,880 release records were durable before the
  next hop's record of the copy.
- **Cause:** An unpaced node sends its custody signal at once, and its receiver wrote each commit at
  once.
- **Fix:** A signal with acceptances ends the current commit. The next one stays in a queue until
  the signal's source has synced the plan time at which it issued the signal. Each wait is for an
  earlier plan time, so opposing flows cannot deadlock. Events go on until 131,072 rows or 256 MB of
  released payloads are queued. A node drains its queue before it finishes, closes or forks a
  successor. A recomputation still rewrites a store from an earlier plan time, so the order does not
  hold between stores until it has caught up.

  A replay queues its commits too, but cannot wait: no neighbor gets a grant before the node has joined. It
  therefore wrote them all at a scripted crash. The successor now recovers from the store and the queue, and
  inherits that queue. On a chain with 39 scripted crashes, 54 runs of `verification.exact_recovery` passed, in
  which 277 successors inherited a queue.
- **Left open by the queue:** A replay wrote its queue when that was full. After a power
  loss no sync time is known, so the queue would have had to hold the node's whole ledger.
- **Failed attempts:** Holding whole periodic commits was rejected on paper: with opposing flows,
  each node's commit has copies for which the other's waits.

  For the open part, a prototype ended the replay at the first crash or full queue that had to wait, joined
  the host, and ran the rest of the log in the ordinary loop. It passed the test. But after a power loss no
  sync time is known, so on a chain of three nodes with 2 GB of traffic, the replay ended at 18% of its log.
  The nodes then moved the payloads of frames that their receivers drop as duplicates. Disk use passed
  3.5 GB within 6 s, where both trials were ended; without the change, the runs finish in 8 s and peak at 2.1 GB.

  It would not have removed the exception either. A recomputed next hop rewrites its store from an earlier
  time, after the sender has durably released its copy, and a lost disk has no copy at all. The first, like a
  full queue, needs a second store for the replay, which was not built. The second needs a mirror, which unpaced runs lack.
- **Cost:** Opposing flows need one sync per alternation of their signals, 66 in 12 hours of
  Halcyon. Two small plans, uncompiled and on a loaded machine, took 18 to 22 s and 10 to 14 s,
  against 22 to 51 s and 12 to 13 s before. A stop of an unpaced run now waits for the hosts of its
  next hops. A scripted crash in a replay decodes the stored records twice if commits are queued.
- **Superseded:** The queue chained the nodes' syncs, and [tentative releases](../tentative-releases.md) replaced it.
- **Test:** `tests/emulator/test_tentative_releases.py`.
