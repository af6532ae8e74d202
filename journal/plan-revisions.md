# Planning a revision from the planned past

## Problem

Each revision was planned as the whole forecast on the revised contacts. An added downlink for an empty orbiter made the new plan
assume that data had gone there, so it sent more to a full one, and 11 of 40 files expired (`protocol-added-pass-replans-the-past`).

## Options

| Option | Result |
|---|---|
| Replay the planned past in process | Exact, but `scenario` may not import the emulator, and `control apply` would take minutes on 1,000 nodes. Rejected on paper. |
| Fix the earlier transfers inside each solver | Two implementations, and no answer when the planner changes between revisions. Rejected on paper. |
| Keep the earlier tables if a revision only adds time | No added pass could meet a deadline, and used quotas would be restored. Rejected on paper. |
| Move ranges along the earlier tables, and plan what remains (chosen) | The solvers are unchanged. Stored traffic becomes a listed flow at its holder. |

The figures are from random plans of two or three rovers and two to four orbiters at 50% to 110% load. Two thirds add a pass, and the others cancel one.
"Below" counts the additions that deliver over 1% less than the plan without them.

| Step | Plans | Below, before and after | Better and worse than before, by over 1% |
|---|---|---|---|
| A transfer happens at its planned time | 100 | 7, 8 | 9, 6 |
| It takes the first idle airtime to its next hop; quotas follow quotas | 200 | 10, 5 | 19, 6 |
| Reservations follow reservations, even if the cheapest routes seem to fit | 101 (100 new) | 9, 2 | 12, 2 |
| A range that does not fit continues in the next window, or stays | 100 (new) | 8, 1 | 11, 1 |

The first step was a wrong guess: a node sends as soon as its next hop is in contact, even if the quota is for a later pass, so one
orbiter held 50 MB where 4 MB were expected. After quotas, reservations failed because quotas divide a submission among relays, and
the past then has volumes but no location for each submission.

Until the last step, a range counted as sent once it had started. An independent test (`unchanged-revision-loses-product`) found that an
update with the same contacts then cost a product in 4 of 172 fully deliverable plans, and 0.5.0 in 2. Now it costs none in those.
A quota takes whole ranges, so the past may strand one that the nodes would divide. Rounding to the nearest range instead cost a product
in 3 of the 172, and was not kept.

Each revision then booked a window's airtime anew, and a reserved transfer counted as sent even without airtime. Three unchanged updates cost
5 of 20 products ([then 1](bugs/repeated-unchanged-updates-lose-products.md)). The revisions now share the bookings. Unchanged updates near the
start of passes cost products in 3 of 221 deliverable plans; the test that found it had counted 5 of 199, and 1 in 0.5.0. Leaving a
transfer in progress at its sender cured that case, but cost products in 5 of the 221, and was not kept.

The stored traffic first had one row per submission. An independent test (`revision-expands-submissions`) measured 4.8 GB for 60 million,
against 0.38 GB in 0.5.0. Above 100,000, neighboring submissions now share a row.

## Transfers in progress

An update that changes nothing is no longer planned. The next figures are for three updates early in passes, each of which changes only an
unusable contact, on 100 small plans at 55% to 90% load. They count the plans that deliver less than without updates.

| Step | Plans that lose | The bug's case, of 20 |
|---|---|---|
| Before | 6 | 19 |
| The planner lacks the airtime of transfers in progress | 9 | 20 |
| The past also sends reserved submissions by due time | 8 | 20 |
| A transfer in progress also keeps its reservation (first 66 plans; 5 before) | 1 | 20 |
| The same, without removing the airtime (first 66 plans) | 1 | 19 |

The airtime was the suspected cause, but the missing reservation was the larger one. The one loss in the fourth row had quotas, so the airtime is
removed only where a reserved transfer is in progress. On 300 new plans, against 25340c81:

| Update | Plans below the run without it, before and after | Better and worse than before |
|---|---|---|
| Three that change an unusable contact | 19, 6 | 14, 0 |
| An added pass (277 plans) | 4, 0 | 4, 0 |
| A cancelled pass | 104, 99 | 7, 2 (one product each; not traced) |

## What remains

The worst addition of the first table's last two rows loses 2.2% (one product), against 10.3% before. One cancellation delivers 3.3% less than before. The past is an estimate: it has no second copies,
losses or storage limits, and treats an update of some nodes as one of all.
