# Timelines, and forking at a change

`whatif`, `passes` and the tuner's single losses replayed the same past once per option and sample. An earlier
attempt to restore nodes against a changed future gave a fresh run's digest in one of four cases, and two of the
others passed the audit: nodes had cached crash times and contact rows.

## What a node knows of the future

| Option | Verdict |
|---|---|
| Define a branch's fresh run as "run the past, then apply the change" | Equal by construction, but a single loss is no branch, and its digest would change. |
| Fork exactly at the change, and decide the bursts in progress again | Frames that are in flight to a node which will crash cannot be cut afterwards, nor can those that an added short contact overtakes. |
| Fork before any node has read a differing value | Chosen. The ledgers are then equal byte for byte, even the `RECEIVE` records. |

`EmulatedNode.load_timeline` is the one operation, and the change still takes effect at its own time, by the code that a
fresh run uses. So a restart needs only the new input, and the same call can serve a live node.

`find_load_limit` compares two resolved inputs, and trusts no description of the change. A channel reads ahead by one
burst (60 s, or one slow segment), by twice the spread of its hop's delays, and by a light time for its receiver's crashes.
A node that is down has built its agent for the time of its restart, so it builds another.

A wrong guess: that equal settings have equal digests. msgspec omits a default by identity, so loaded settings
differed from built ones. Every trial then started at 0 with the right result, which only a count of the forks showed.

## How trials share a past

| Option | Verdict |
|---|---|
| Each worker keeps a past, and calls `fork` | 32 workers replay 32 pasts, and five large options share nothing. |
| One job per group of trials, which forks | No pickling, but it needs its own scheduler, protocol for hosts and tree of shards, and does not outlast one round of a search. |
| Pickled nodes in a directory of the machine, which the first trial writes under a lock | Chosen. The runner still submits single trials, a host needs no new message, and any number of shards can load them. |

A trial that waits for the past loses nothing, because it would otherwise replay that past itself. The one that replays it
uses the cores of those that wait. Routing tables are shared in the same way. XXH3 cannot save its state, so the past's
ledger rows are kept and read again, which takes 1% of their replay on `stress` and 10% on Halcyon.

A branch has one snapshot, early enough for any change. It has a second, 62 s before it, if that saves 5% of the rest.
A link that an option adds shifts the link indexes in the ledger from time 0, so that option has its own past.

## Cost

CPU seconds, compiled, single runs on a machine with a load average above 60.

| Case | From 0 | Forked |
|---|---|---|
| One trial of the Halcyon week, at day 3 | 7.0 | 4.3; the events take 4/7 of 7.0 |
| Its own replay and 12 lost passes, with the past | 55.5 | 45.0 |
| One trial of six hours of `stress` with 1,000 nodes, at 310 min | 24.8 | 12.4 |
| `whatif` with five options on one day of it, at 6/7 | 67 per replay | 204 in all |

The last is 3.0 replays, where the events alone would be 1.6. A trial of 1,000 nodes has about 12 s that do not shrink with
its future: 5 s to load 580,000 objects, 3 s to write and load its scenario, and the tables and the collection of garbage. They
grow far less than the replay does with the length of the plan.

Three costs appeared only at 1,000 nodes:

- With any revision, each node had its own `Plan`, and so rebuilt the caches that are keyed by it. Under the profiler that
  took 30 of 74 s. Nodes now share it, also in runs with plan updates.
- Shards shared cost tables, prefetched them and balanced their nodes only in runs without revisions.
- A tuple in every `Node` made each node's pickle list 1,000 further keys.

## Evidence

`verification/forked_replays.py` ran 744 scenarios of seven generators, 55 of them with shards, on successive builds. All
6,788 trials that forked had the digest and outcome of a fresh run. Another 652 did not fork, mostly because a light time or an early loss
left no snapshot within their limit; 39 of those ended with an error, because the build was replaced under the running campaign. 75 runs
with plan updates, crashes and branches kept the ledgers that they had before `Timeline`.

Random priority changes in the fault simulation's networks found two defects that those campaigns did not. The audit rejected a
fragment that its destination evicted at its former priority. Worse, that fragment's claim on storage had another
precedence than the rest of its submission, so 2 of 1,200 networks deadlocked. Claims now use the current priority, and 4,450 networks had no failure.
