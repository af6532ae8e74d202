# Which bundles ION loses with a cancelled session

## Problem

Trials subtracted the bundles that were forwarded into an outage. ION 4.2.0 also lost three quarters of the data in a fade, and half with a light time
that the plan lacks, and `tune` exited with 0 for both.

## Options

| Option | Result |
|---|---|
| Count the trial's own cancellations | Rejected earlier: a trial probes one session at a time, and measures the round trip |
| Treat a loss above a threshold as an outage, and refuse a long round trip | Not built. ION's loss rises gradually from 40% to 90% and depends on the block size, and it delivers complete blocks without any report. |
| Simulate each forwarded block's session with ION's timers (chosen) | One rule for outages, crashes, fades and delays, in either direction |

A round sends the missing segments, then a checkpoint and a report with all their retries. Draws are hashed from the seed, so the result does not depend on
the order of the ledger. Each block is simulated with and without the waits.

## Against ION 4.2.0

`links --export --speed 10`, one run each; 100 kbit/s, 1 s planned. The fades last 300 s in both directions, with 20 kB every 8 s. The model draws its own losses.
These exports had the timeout of 7 s.

| Condition | Retries | ION delivered | Model |
|---|---|---|---|
| 40% loss | 10 | 40 of 40 | 40 |
| 60% loss | 10 | 38 | 37 |
| 75% loss | 10 | 23 | 20 |
| 90% loss | 10 | 22 | 16 |
| 100% loss of reports only | 10 | 40 | 40 |
| An outage of 190 s | 30 | 40 | 40 |
| 80 s of light time, 1% loss, `--plan-only` | 11 | 15 of 30 | 23 |
| The same without loss | 10 | 28 of 30 | 30 |
| 80 s, 1% loss, tuned | 11 | 30 of 30 | 30 |

In the row without loss, ION's source refused two files, because `--plan-only` had sized its store for a round trip of 2 s. The row above has that store too.

## Wrong guesses

- The former windows used a timeout of 6 s and omitted the first attempt; the export's was 7 s, and [is now 8 s](bugs/ion-timeout-too-short.md). They refused the outage of 190 s, which ION survives with
  30 retries. Three tests expected that refusal; their outage now lasts 290 s, and that of 190 s must pass.
- With the measured excess in the margin, a trial's nodes added it again once they had measured it. The last row then passed only 93 of 100 samples.
  `move_margins_to_delays` gives the trial the same timeouts as ION: 100 of 100. Where a node has several next hops, it would also inform the routers, so
  those trials keep the longer timeouts, and can refuse a plan that ION delivers.
- Trials kept their pause and avoidance of a silent neighbor, on the assumption that only the count of lost bundles would differ.
  [The verdict differed too](bugs/ion-trial-avoids-silent-neighbor.md), in both directions.
