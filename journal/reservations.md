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

Seeds 30, 54, 294, 296, 308 and 339 still fail. In 54, 294 and 339 a store refuses what was reserved: the search
limits a share of each store, and does not call the admission rule. 296 gets no reservations.

The margins and the number of rounds are first guesses. None has been switched off by itself.

## New seeds

| Plans of 1,000 that deliver everything | Small | Wide | Only `sabr` or `cgr` |
|---|---|---|---|
| Late binding alone, from seed 50,000 | 991 | 815 | 41 |
| With reservations, from seed 60,000 | 1,000 | 983 | 1 |

The congested comparison stayed at 97.2%. **The gain does not carry over to large plans.** Above 2,000 submissions
nothing is reserved, so the first row describes the router that a week of the workload suite gets. One day of a
plan can thus deliver more than the same day within a week.
