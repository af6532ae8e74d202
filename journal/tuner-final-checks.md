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

## Results

At commit 9d9fa6e, before the last changes to the second search and to `ltp.max_sessions`:

- **Sentences.** Fifteen scenarios of 2 to 6 nodes, six of them with `--tolerate`, were tuned in full and with 12%
  and 50% of that time, and the shorter commands were resumed. All 1,465 comparisons agreed: with audited runs
  for the figures, remedies and `sized.toml`, and byte for byte for the resumed files. No shorter command
  contradicted the full one. None printed "Not adopted" or a cost under stress, so only unit tests cover those.
- **Never worse.** `benchmarks/tuning.py --poor --seed 71`, scenarios 7101 to 7150: 40 results had changes, and none
  missed more than its start on 20 other seeds, at 1.5 times the load, with a lost pass or with a crash. One kept
  a start that missed one submission in those seeds, which default settings deliver.

| Case, after the fixes | Result |
|---|---|
| `timer-storm-kept` | Two changes; wasted airtime from 40% to 3.4%; 96 of 100 samples before and after resuming |
| `no-gain-change` | No change |
| `remedy-not-validated` | Two remedies, at 100 and 99 of 100 |
| `mid-size` | 34 lines, provisional; confirmed after 540 s, with 24 of 24 samples. The confirming run took 185 s beside the trials. |

## 1,000 nodes

Seed 2671, the [earlier starts](tuner-few-replays.md#stopping-a-start-that-has-lost), a budget of 45 minutes and
24 GB of free disk. Plans were shortened where a week could not fit that disk.

| Family | Days | Start stopped after | Confirmed after | Lines of settings |
|---|---|---|---|---|
| `constellation` | 3 | 86 s | 1,458 s | 33 |
| `mars-relay` | 4 | 123 s | 970 s | 36 |
| `multihomed` | 7 | 87 s | No: the replay ended, but its export filled the disk at 1,415 s | |
| `solar-system` | 7 | 185 s | No: likewise at 1,689 s, with a budget of 60 minutes and no harmless override | |

No whole week was confirmed. An unseen sample needs disk beside `confirmation/`: two failed for `mars-relay`,
and the command still wrote its result. Linking a run's `ledger` directory to a second disk failed, because the
export renames files into it. The `constellation` replay used about 90% of its timeout, which is 60% of the budget
less the earlier replays; a slower one would have left no result.
