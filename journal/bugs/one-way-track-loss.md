# The error model lost the two directions of a track independently

A pass drew its damage from its node pair and start time. Real schedules shift the uplink by one
light time, so the two directions had independent draws: with `lost = 0.2`, a daily track lost its
downlink on days 0, 1, 3, 9 and 14, and its uplink on days 1, 6, 7, 12 and 17. The project's own
generators start both directions together, so no test showed it.

`scenario/tracks.py` now groups passes, and a track has one set of draws.

| Option | Result |
|---|---|
| Join all overlapping passes of a node pair | Rejected. Staggered directions form one chain over the whole plan, and a pass shorter than the light time does not overlap its partner at all. |
| Match each pass with the opposite one that covers it best, in transmit time or at either node | Chosen. Only a shorter pass joins a longer one, so no chain forms. Passes that start together keep their earlier draws, and the generators their checksums. |
| Damage one window of the longest pass, and shift it to the others | Rejected. A short uplink in a long track would be damaged less often, and by other fractions, than the model states. |

A plan whose passes repeat with a period of one light time is ambiguous; transmit time then decides.

The faults `lost`, `late` and `cut_short`, and so `tune --tolerate pass`, had the same mistake: they damaged only the
passes in progress at one instant. A selected link that is idle at that instant now gets the fault in the same track.
