# Which passes to request, and which to release

**Problem.** Advice extended or repeated planned passes, whether or not a station could see the spacecraft then,
and no command said which passes can go. A ten-node week takes about 8 CPU seconds, so two minutes on 32 cores
permit some 400 replays: not even all pairs of 30 candidates.

## Design

- **Shortlist.** The path program runs with deadlines as lifetimes, and with a price on each optional pass, spread
  over its volume. The bytes that it still sends there are the pass's value. It knows no segment loss, so passes
  on the routes of missed products, while those were underway, come first.
- **Request.** Each of at most four steps replays 20 single additions and 10 prefixes of the shortlist, and keeps the
  best single. Prefixes find passes that help only together. `reduce_parts`, which also reduces the tuner's remedies,
  then drops passes. A request grows for other samples only if further ones show a gain.
- **Release.** Each shortlisted pass goes alone, which also measures its effect. Prefixes of the harmless ones go
  together, and a group that costs is skipped. Unseen samples verify the set. Those that fail it join the
  fitted samples, and from the second failure on the set is also halved.
- Each search asks for one result at a time, and idle workers run what would follow. The answer therefore does not
  depend on the number of workers.
- `tune` and `report` share the candidates, the shortlist and the reduction, but keep their bisection, because their
  remedies must also hold under tolerated losses and combine with settings.

## Measured

Wall times are omitted, because the machine was overloaded.

| Case | Request | Release | Replays |
|---|---|---|---|
| Halcyon week, all tracks cancelled for two days, 100 candidates; 6 samples, 16 passes tested for release | 3 passes: 3,251 missed products become 0, in all 6 unseen samples too | All 16 | 114 |
| Mars relay plan with 2% lost passes, 30-minute extensions as 98 candidates; 20 samples | 2 passes: the own sample misses 14 instead of 16; no gain in unseen samples | 8 of 64, at the fifth verification | 1,470 of 1 CPU second, including an earlier search's; about 500 for the request |

## Spare passes

Twenty samples lack a given loss of 2% in two sets of three, so they released the spare for it. More samples only move that limit: 150 would find
it 95% of the time. The release is now also replayed with each of the 32 most critical remaining passes lost, and fitted to the losses that cost more.
Weather, crashes and double losses are still left to the samples.

## Wrong guesses

- **Lateness as part of the request's cost** added a third pass to the second case, which made no product timely.
  The request now counts only misses. A release still must not add lateness.
- **The path program on the plan's rows** was too large for the Halcyon week, whose rates change in steps, and
  silently gave no prices. It now gets whole passes at their mean rate, and takes 2 CPU seconds. It saved no
  replays on that case: about 60 before the reduction, with and without it.
- **Refitting a failed release** alone had not passed after three tries in the second case, since new samples lose other passes.
- **Most replays of the second case are wasted** on a larger request for random losses, which unseen samples then
  reject. The request now grows only if four samples miss products that are underway at one time. That saved 204 of 885 replays.
- **The own sample was treated as the truth.** Its future is one random draw. The second case got a request of two passes that cut
  its misses from 16 to 13, and raised the mean of unseen samples from 2.9 to 3.0. A request that neither cures the own sample
  nor helps in others is now dropped. The releases then need one variant instead of two, so the case takes 490 replays in all.
  Dropping every request without a gain in unseen samples was rejected: `run` can prove a complete cure, and the output names its scope.
