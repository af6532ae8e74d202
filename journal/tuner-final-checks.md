# A second independent check of the tuner

**Problem.** The [first check](tuner-whole-runs.md#an-independent-check) preceded the
[later changes](tuner-few-replays.md), and replayed only the losses that `tune` itself had listed.
This one also lost every pass and relay of each plan in turn. Figures are from eight-core VMs.

## Faults

| Fault | Evidence | Fix |
|---|---|---|
| A rare gain in delivery hid a gain in every sample | With 3 min timers for a 23 min round trip, `plan` timers were 58% faster and also cured one miss in 16 samples. The sign test then counted only misses, and one is chance. "Keep your settings" kept 80% of wasted airtime. | Either sign test suffices. The result wastes 3%, and 100 samples are on time instead of 97. |
| The search restored a storm for two late submissions in one sample | `timer-storm-kept` failed again: 5 min timers, 60% wasted airtime and 50 of 57 samples on time, where the corrections had 3% and 96 of 100. The rule against that covered only subsets of the best changes, and a harmless `max_retries` made it no subset. | It covers every combination that omits a change without an alternative |
| A second search replaced the first result without a comparison | Its samples are the failures of the first result, so it could return to the start. Requiring any gain was not enough: in `timer-storm-kept`, 12 min less airtime bought a second validation, and 96 of 100 became 100 of 100. | Its result must miss less on 100 fresh samples, beyond chance |
| `--tolerate pass` skipped passes without new data | "Everything is on time after each of 7 single losses", but without one uplink pass the source stayed full and refused 5 submissions | Every pass with a transmission is a loss. The report names that pass, and 20% more storage cures it. |
| A remedy and `sized.toml` faced only the losses of the unchanged plan | Reading | Each lists the losses of its own replay |
| "No bound rules it out" after a tolerated loss, where no bound was computed | Reading; now a test with one gateway | The bound is computed without that pass or node |
| A large airtime saving that failed verification was not reported | Reading | It is listed as not adopted, with its cost |
| `report` and `compare` tested no change for a run whose only misses were late | Reading | A late submission is a miss there too |
| `report` masked one `ltp.max_sessions` with 50 keys | `timer-storm-kept` | It raises that key. A global `ltp.block_size` still gets a key per class of hops, because no one value suits them all. |
| A failed trial on node processes left its run on disk, an `OSError` ended the command without outputs, and warnings about the disk were dropped | Four 1,000-node weeks started on 24 GB of free disk without a warning | The run is removed, only that trial fails, and warnings are shown |

A wrong guess: the tuner's wasted airtime is not the sum of the other categories of `summary.json` (79.9%
against 86.2% in that storm), which also count first transmissions that the receiver already had. It equals
the share of the ledger's `TRANSMIT` records that are not first transmissions.
