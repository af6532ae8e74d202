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

## Stated and drawn values

| Question | Options | Chosen |
|---|---|---|
| An actual or measured rate, and a declared `rate_factor` | Overwriting erases the spread. Multiplying applies the factor twice, because the stated rate is often one of its draws. | A rate inside the declared range is a draw. One outside replaces the mean, but never raises a declared factor. |
| Actual and measured values that both depart from the plan | The measured median erased a slower actual pass. | The worse one. |
| Time that neither lists, such as a candidate | Planned values verified one pass where two were needed. | The link's median deviation. From `actual_contacts` only if it is for the worse, because a user copies the requested rate into that file. |
| Recorded outages, and an error model | Drawing on top of them counts the damage twice in generated scenarios, whose actual contacts are one draw of the model. Replacing them lets `lost = "0.1%"` hide an outage under which half of all runs miss. Half of the samples of each kind would pass a miss rate of 6%. | Validation replays its seeds in both ways, and states the worse count. That doubles its replays if there are recorded outages, an error model and random losses, as in `halcyon`. |
| An extension in a branch | As a pass of its own, it survived when its pass was lost. Redrawing the joined pass would unpair the options. | It has its pass's draws. |

## The properties

`verification.stated_answers` checks them on random missions.

| Property | Seeds | Result | At aabbd0fe |
|---|---|---|---|
| A change equals the same edit of the own files | 1,100 | Contacts, crashes, products and settings were equal in all | 5 of 40 differed |
| A request gives its stated result | 215 | 122 remedies and 91 pieces of advice held. Eight seeds [crashed](bugs/lost-node-with-moved-products.md), and pass now | not run |
| Runs do not contradict the confidence | 480 | None did. One run [contradicted its own scenario](bugs/truncated-burst-is-measured-as-loss.md) | 1 of 80 did |

The first property also compares the misses, which is not valid as first written. In 11 of 700 seeds they differed although the conditions were equal.
In each, the fragment sizes of the first plan differed from those of the changed one, and a source keeps using the former. The comparison now needs
equal sizes. On 400 new seeds, it then failed in 1 of 256: seed 2385 has 152 kB undelivered instead of 162 kB. Its nodes form other blocks, and the cause was not found.

The third property first had little power: one deadline for all flows, and error models that caused misses by themselves, gave no failure at aabbd0fe in
40 seeds. It now fits a deadline to each flow, and half of the seeds declare only a negligible risk. The last 120 seeds have that form.
