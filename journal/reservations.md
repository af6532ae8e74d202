# Reserved paths for sparse forecasts

**Problem.** Late binding delivered everything on 344 of the wide feasible plans of seeds 0 to 399. In 36 of
the failures, the first lost submission was traced beside its witness. Four causes recur, often together: a
repair that waits for a later return contact; a store that stays full until a late custody signal; another
source's traffic on a later contact; and a submission that is split over thin routes. The plan and the forecast
show all four, but quotas treat traffic as a fluid, and skip plans with few, large submissions.

| Option | Wide seeds 0 to 399 |
|---|---|
| Late binding alone | 344 |
| More detour rules | Rejected on paper: they cannot see other sources |
| Reserve airtime, repair time and storage for each submission before the run (chosen) | 391 |
| Also hold normal bundles until the earlier airtime of bulk has passed (chosen) | 3 of those 9 failures deliver; the others were not run again |

**Wrong guess.** That leaving early is harmless if the next hop has space. Early normal bundles preempted the
reserved airtime of bulk, and lost three plans that late binding delivers (46, 221, 387).

## New seeds, first version

| Plans of 1,000 that deliver everything | Small | Wide | Only `sabr` or `cgr` |
|---|---|---|---|
| Late binding alone, from seed 50,000 | 991 | 815 | 41 |
| With reservations, from seed 60,000 | 1,000 | 983 | 1 |

The congested comparison stayed at 97.2%. **The gain does not carry over to large plans.** Above 2,000 submissions
nothing is reserved, so the first row describes the router that a week of the workload suite gets. One day of a
plan can thus deliver more than the same day within a week.

## What the nodes really do

The first version failed on 50 of the wide seeds 0 to 2,999. About 60 failures were traced beside their
reservations. The rows are cumulative.

| Cause | Change | Failures |
|---|---|---|
| A store refused what fitted in a share of it: headroom, floors, and firm shares of a forecast that assumes other routes | The search calls the admission rule. Stores ignore the forecast's routes. | |
| Expedited fragments never wait, so they took earlier airtime and storage | Reserve that too | |
| One submission without a path cancelled all reservations | It may precede expedited ones; up to three bind late | 39 |
| A source batched a submission past its airtime; normal bundles preempted bulk that ran seconds late | No batching; hold them until their own airtime | 36 |
| A contact ended before its report could return, so the sender sent a second copy, which displaced others | Prefer transfers whose report returns in time | 29 |

| Rejected | Result |
|---|---|
| Reserve all the time for which an expedited submission may be on a link | 81 failures: many plans then had no solution |
| Keep the forecast's floors and shares | 32 against 23; the same delivery under faults |
| 5 s of slack per hop; bulk avoids waiting expedited bundles; airtime for signals; paths whose signals return | Each within 1 |
| No second copy of a bundle that is on schedule (`experiments/no_speculative_copies.patch`) | 17 instead of 29 or 36. But with 9% of passes silently damaged, 11 more of 600 plans lose data, and 0.07% more submissions. |
| The same, until the node has seen an outage | 17, at the same cost |

**Second copies are what binds.** A sender cannot tell a late report from a contact that was cut short. Without
them the rate would be 994 of 1,000, on plans without faults, at a greater loss on plans with faults. The other
failures are custody signals that fill a thin return contact, stale credit, and the expiry reports of copies that
one-way links never confirm.

## Switch-off table

Failures on wide seeds 0 to 1,499, and the mean of the median latencies. Differences of up to 2 are noise.

| Off | Failures | Latency, h | Kept |
|---|---|---|---|
| Nothing | 14 | 2.19 | |
| Rounds after the first detour | 28 | 2.19 | Yes |
| Precedence over expedited submissions | 21 | 2.19 | Yes |
| Early airtime and storage of expedited fragments | 19 | 2.18 | Yes |
| Holding bundles | 44 | 2.13 | Yes |
| Releasing them before their airtime | 14 | 2.23 | Yes, for latency |
| Preference for prompt reports | 14; 36 against 29 on 3,000 seeds | 2.06 | Yes |
| Preference for half-empty stores | 16 | 2.15 | Yes, unproven |
| Preference for a failure probability of 0.001% over 1% | 15 | 2.15 | Yes, unproven |
| The last fallback, to storage that is free only from the airtime on | 34 | 2.18 | Yes |
| The preference that it relaxes | 15 | 2.19 | Yes: see below |
| Late binding for up to three submissions | 14 | 2.19 | Yes: see below |
| The airtime factor of 1.25 | 14 | 2.17 | Yes: see below |
| The hop cost | 14 | 2.19 | Deleted: 2.94 hops instead of 2.92 |
| 2 s per message of a repair | 14 | 2.19 | Deleted |

**Wrong guess.** That margins which are worthless alone can go together. Without the 2 s and the two rows that
follow the fallback, 3,000 seeds had 35 failures instead of 30, and without the airtime factor too, 45. Without
only the 2 s, they have 29.

## New seeds, at 315bfcd

| Plans of 1,000 from seed 70,000 that deliver everything | `balanced` | `cgr` | `sabr` | Only `cgr` or `sabr` |
|---|---|---|---|---|
| Small | 995 | 687 | 821 | 70159, 70404, 70554, 70844 |
| Wide | 988 | 343 | 579 | 70330 |

The wide plans miss the target of 995. Seven of the 12 failures, and 70330 among them, deliver with
`experiments/no_speculative_copies.patch`, which stays rejected for its losses under faults. One plan got no
reservations; the other four were not traced.

The four small plans have short passes, and one to three submissions without a
reservation; three end in a refusal at a full source. On small seeds 0 to 4,999, 622 plans have such a submission.
With a tenth of the airtime per byte, all four are wholly reserved, and three deliver. The likely cause is that the
search needs one window per hop, where the witness may use ten passes. Reserving several windows was not built.

| Rejected | Failures of those 5,000 |
|---|---|
| No change | 8 |
| A last fallback with no time for repairs | The same 8 |
| An unreserved submission keeps its source's storage until its deadline | The same 8 |
| No reservations unless all submissions fit | 14 |
