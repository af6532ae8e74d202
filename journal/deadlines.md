# Acting on deadlines

**Problem.** `deadline` was only scored. A 12 MB product that was due in 2 h waited 10 h behind a routine one,
because both had the same lifetime. In a nine-day plan of two rovers, about two products per seed lost a segment in a
pass that is shorter than the round trip, although a later route had time for a repair.

| Option | Result |
|---|---|
| A lifetime equal to the deadline | Rejected: late data would be discarded |
| An extension block | Not built: it costs airtime on every bundle, and only clients' bundles, which have no deadline, would need it |
| One queue per class with mixed keys | Rejected on paper: a plan treats a key that no route meets as an expiry |
| The forecast gives the deadline; classes of their own, planned by the existing rules; a submission that would be late moves to the ordinary class (chosen) | Below |

A range has one more integer, the time by which its deadline precedes its expiry. It is 0 in plans without deadlines.
Their ledgers were equal on 80 random fault scenarios and one congested Mars plan. Compiled, two congested plans took
1.40 to 1.80 s and 2.72 to 3.72 s of CPU time, against 1.53 to 2.27 s and 2.80 to 3.44 s for 0.4.0 (three alternating runs on a
busy machine, which resolves no difference below about 20%).

## Congested plans

These are Mars relay plans with silent outages, at 0.5 to 1.3 times their capacity. Most tactical and some other
flows have a deadline of 25% to 70% of the lifetime. Each row adds one change to the row above.

| Plan 4: 2% loss, 3,199 submissions | Late | Undelivered | Bytes delivered |
|---|---|---|---|
| 0.4.0 | 570 | 233 | 81.6% |
| Order and route by deadline | 205 | 437 | 77.0% |
| Avoid the risk of expiry before that of lateness | 447 | 287 | 80.8% |
| A repair in the link's next window counts as a route | 352 | 361 | 79.9% |
| Only if all of that window is timely | 352 | 361 | 79.9% |
| Only if one repair suffices (chosen) | 381 | 314 | 80.6% |

**Wrong guess.** That the existing detours need only the deadline in place of the expiry. They then chose the last
minutes of a track, where a lost segment was final, to meet a deadline. The second wrong guess was that the end of the
lifetime cut the repairs short; the window was too short for three rounds. Without the fourth row, a product
gives up its deadline whenever the link has just one more window, whatever the loss rate.

Twelve other seeds, with all rows but the last, and without the changes to quotas below:

| | Late | Undelivered | Bytes delivered, mean |
|---|---|---|---|
| 0.4.0 | 12,656 | 11,545 | 83.2% |
| With deadlines | 7,951 | 11,196 | 83.7% |

Single plans moved by -0.5 to +2.6 points. Of the eight seeds used for development, one lost 4.3 points and halved its late submissions.

## With quotas on every contended plan

On eight of those twelve seeds, deadlines cut the late submissions from 6,948 to 3,755, and the bytes from 91.3% to 90.2%.
Bundles with deadlines left their quotas, and the others filled those in addition. The three plans that
lost most were then used to choose the correction, so its gain is not measured on new seeds:

| | Late | Undelivered | Bytes delivered, mean |
|---|---|---|---|
| Deadlines ignored | 2,039 | 756 | 89.7% |
| A quota only if its planned arrival is timely | 1,293 | 927 | 87.3% |
| A quota if its earliest onward route is timely, alone | 1,305 | 938 | 88.1% |
| Other routes count against the quota of their first window, alone | 1,301 | 898 | 88.0% |
| Both (chosen) | 1,272 | 818 | 88.3% |

The rest of the cost remains, as the planners do not know deadlines.

## Short passes

Late products of the two-rover plan, with the same samples of outages in each row:

| | Seeds 0 to 19 | Seeds 20 to 39 |
|---|---|---|
| The nodes of 0.4.0 | 71 | 86 |
| Detours that treat the deadline as the expiry | 48 | |
| Also repeat urgent blocks in idle airtime, and resend interrupted ones | 48 | 47 |

The middle row was measured without the science flows, which changed neither other row on those seeds. Release 0.4.0 itself,
which samples outages differently, has 66 and 99. **The goal of half of that is missed.** Of the 95 late products, 83 belong to seven seeds that each have 8 or more. In
the four that were traced, a pass or track of the only timely route was lost silently. Only a second copy on another route would help, and a node releases its copy
at the first custody signal. Safer routes also concentrate the risk: in seed 0 both rovers choose the track that is lost, and 16 are late instead of 10.

The plan later got reservations, which [cost part of that gain](bugs/reservations-ignore-deadlines.md).

Repetition gains nothing in this plan, because the detours leave few blocks without a repair. It helps where the short pass is the only timely
route: with 0.1% loss about half of all 1 MB products are late without it, and none of 12 with it (`tests/protocol/test_deadlines.py`).

## ION and HDTN

Their trials use `sabr` and `cgr`, which ignore deadlines.

| Option | Result |
|---|---|
| A setting for a flow's priority, which the tuner searches | Rejected: the ranking weighs misses by priority, so it cannot compare trials whose priorities differ |
| Always give flows with deadlines an unused priority | Rejected on paper: priorities add waits in ION, which could fail a plan that first in, first out delivers |
| Do so only if the model of ION's queues then misses fewer bundles (chosen) | The 12 MB product is on time after 7 replays; before, 21 found no settings |
| HDTN: longer lifetimes for the routine flows | Not built: an export must also pass a replay in order of arrival, which lifetimes do not change |

## Verification

The custody rules did not change. Their model already lets any holder forward to any node at any time, and duplicates messages.
The fault simulation has `--deadlines`.
