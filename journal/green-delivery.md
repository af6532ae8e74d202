# Lost best-effort bytes are not delivered

## Problem

A run that lost 910 kB of the green suffixes of 5 MB reported 5 MB as delivered, and
`--require-delivery` exited with 0. Only `green_missing_bytes` had the loss, and no other code read it.
The same count was in the flows of the summary, the trials of `tune` and `sweep`, the delivery
chart, the confirming run and the replay of `check`.

## Options

| Option | Result |
|---|---|
| Change only the exit status | Every percentage would still be wrong. |
| A new outcome for submissions with gaps | The delivery promise, the submission table and `recv` all treat them as delivered, correctly. 90 kB of a 100 kB submission would count as lost for one missing segment. |
| Keep the submission's outcome, and move its missing bytes out of `bytes.delivered` | Chosen. Each consumer of `bytes.delivered` is right without a change. |

`bytes.green_missing` keeps the outcomes' sum equal to `accepted`. It is omitted when 0, so the
summaries of runs without such loss are unchanged. The totals of an earlier summary are corrected when it
is read. Its flows were at first left to `lighttime audit`, and `compare` then listed two flows as different in two
replays of one scenario. `FinishedRun` now corrects them from the ledger.

## In a trial

A submission with gaps is missed, so the trial is neither complete nor on time. The miss score counts
only its missing bytes. On `examples/relay` with a 60 kB suffix, about 145 of 1,440 submissions have a gap,
but only 1.9% of the bytes are missing; counted as whole losses, that noise would hide real ones.

With any segment loss, such flows thus have no margin: `sweep --find-margin` failed at eight loads from 0.016 to 1, and
did not say why. It now does. A margin that ignores best-effort loss would contradict `--require-delivery`.
