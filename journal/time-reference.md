# Where a plan's times hold

## Problem

Every contact time was read as a transmit time. A station's schedule gives times at the station, so its
downlinks were one light time late: a file titled `All times are UTC ERT` gave a contact at 02:10 instead of
01:50, and an access report delivered an image 11 minutes after its pass had ended. Neither caused a message.
`start (ERT)` was refused with the advice to convert to UTC, which the times already were.

## Decision

`time_reference` names nodes, and one function converts each plan file to transmit times while it is loaded.
Nothing after the loader knows of it, and written scenarios have no such key.

| Option | Why not |
|---|---|
| A switch, transmit or receive | A station's schedule has uplinks in transmit time and downlinks in receive time in one file. |
| Take GMAT's `Observer:` as the reference | That was the first guess. GMAT's guide says that the clock is always hosted on the *target*, STK's clock host is a setting that the report omits, and people who write such a file mean the station. So a report with over 1 s of light time is refused without a reference. |
| Recognize stations by words such as `station` or `ground` | A relay or a lander can have such a name. Only `DSS-n`, `DSN` and `earth` count, and only if every distant contact has exactly one of them. |
| Let the key override the file | A planned file in SCET beside a log in ERT could then not be read. The file wins, with a warning if the two differ. |
| Convert the times of faults too | A fault on `*<->*` or a node has no single reference, and results are in transmit time. |

## What a plain subtraction broke

- **The first downlink started before the epoch**, which is the file's first date, and would have lost one light
  time. A default epoch now moves. A stated epoch, or a plan of offsets, cannot; the part is cut with a warning.
- **The plan ended at the last transmission**, so its last light time of data would never arrive. The default
  end is still the file's last time.
- **Rate steps with different delays** overlapped or left a gap of the difference. A gap would cost a second
  acquisition, so back-to-back rows stay back-to-back.

## Statements

`# converted from ERT` must not shift a correct file. The first version counted any line with a term and a word
such as `times` or `UTC`, unless it had a negation. Of 52 model-labelled comments, it shifted the plan for over 20
that stated nothing, such as `Earth transmit power 20 kW, all times UTC`, and missed five real statements, such as
`Times are ERT (not SCET)`. No list of exceptions can be complete, so a line now counts only if it has one of four
forms, chiefly the plan's times as the subject and the term as the predicate. Any other mention gets a warning.
Terms match in any case, since `all times utc ert` was once read as transmit times in silence.

A submissions list has no light times to convert by, so ERT is refused there, except in a deadline.

Loading a 1,000-node week took 3.7 to 5.3 s before and 3.4 to 5.0 s after (three alternating runs on a loaded
machine), including the checks of [incomplete-schedules.md](incomplete-schedules.md).
