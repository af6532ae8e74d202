# One list of changes, and one way to build a sample

Thirteen wrong answers of `tune`, `report`, `whatif` and `passes` lay where two features met. Changes were merged or applied to different plans,
and two modules each chose among the sources of a sample, so that the later source overwrote the earlier.

## Two changes at one time

| Option | Verdict |
|---|---|
| Clip the earlier additions by the later cancellation, and keep one table | The cancellation may then match nothing, and a `lost` fault may name a pass that is gone. The loader refuses both, and `passes` needs the cancelled period. |
| Several branches with one `at` | Stages, seeds, revisions and live changes all identify a branch by its time. |
| One branch with ordered steps | Chosen. A new step begins only where the order matters, so the files of the usual chain, a failure and then a request, are as before. |

## Faults and added time

Keeping a fault's idle links is not enough: a new link is in no list, and `cut_short` depends on the pass's end. A fault therefore keeps its table.
Only additions resolve it again. A cancellation moves no fault, because `late` would otherwise delay a pass whose start was merely given back.

## Where requested time goes

In the planned contacts, the nodes know of it from the start, and a planner can use that before the present. It therefore joins the `[branch]`.
A scenario with only `[[changes]]` has no present, so there it joins the file that has its template.
