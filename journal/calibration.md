# Calibration from a pass log

## Problem

The error model was a guess, and `--from-run` needs a ledger, which a mission does not have. A log has a link, a start, an end and a volume.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| The unit of an estimate | Each link; `--pool` takes one pass per track and type | Classes by default: the directions of a track fail together, so they would count twice, and stations differ |
| How commands use the intervals | A second scenario with the worse ends | Drawing the probabilities per seed: a log without failures would then give runs with some |
| A planned pass without a row | Lost, within the period of the whole log | Each link's own period: a link that fails for good would look perfect |
| Declared outages | Their effect on the same passes is simulated 40 times, deducted, and added to the interval | Leaving it in counts the weather twice |

Probabilities have Clopper-Pearson intervals, outage rates Poisson ones, and the rate factor a t interval. Damage sizes are fitted by their moments, which
keeps the expected volume; `--from-run` used the extremes, and now shares these estimators.

## Coverage

`benchmarks/calibration.py` draws logs from a known model, in whole seconds, without rows for lost passes or gaps for interruptions.
What failed, each on 100 to 500 logs:

| Case | Coverage | Cause | After the change |
|---|---|---|---|
| 200 passes, 20% spread | 8% for `interrupted`, 45% for the rate | Scatter conceals interruptions. The upper bounds now include those that it could conceal | 96%, 99% |
| 20 passes, 4% spread | 94%, 92% | An outlier level of 1% cut the low tail. It is now 0.1%, and at least half of `min_fraction` | 98%, 97% |
| 200 passes | A bias of -0.008 for `interrupted` | Within an acquisition time of an end, it looks late or cut short. That share is now moved back | +0.001 |

The final figures are for 500 logs per case, seeds 1000 to 1499, with two links each. Earlier versions were measured on these seeds too.

| Case | `lost` | `late` | `cut_short` | `interrupted` | Rate factor | Ground outages |
|---|---|---|---|---|---|---|
| 20 passes, rare damage | 99.2% | 99.4% | 97.8% | 98.1% | 96.7% | 96.2% |
| 20 passes, common damage | 98.0% | 98.5% | 99.0% | 99.1% | 97.1% | 96.2% |
| 20 passes, 10% spread | 98.0% | 98.5% | 99.0% | 99.7% | 98.1% | 96.2% |
| 8 passes, 10% spread | 98.4% | 98.7% | 99.7% | 99.7% | 96.9% | 98.2% |
| 200 passes, rare damage | 95.9% | 96.8% | 98.6% | 98.0% | 96.8% | 95.6% |
| 200 passes, common damage | 97.2% | 96.8% | 95.4% | 96.6% | 96.9% | 95.6% |
| 200 passes, constant rate | 97.2% | 96.8% | 95.4% | 96.6% | 100.0% | 95.6% |
| 200 passes, pooled | 97.2% | 96.8% | 95.4% | 96.6% | 96.9% | 95.6% |
| 200 passes, declared weather | 99.1% | 97.5% | 97.5% | 97.5% | 96.5% | 95.6% |
| 200 passes, 20% spread, gaps logged | 97.2% | 96.8% | 95.4% | 98.8% | 98.0% | 95.6% |
| 200 passes, 20% spread, gaps hidden | 97.2% | 96.5% | 95.6% | 96.0% | 99.1% | 95.6% |

The cases share their seeds, so equal figures are not independent. With declared weather, `late` and `cut_short` keep a bias of 0.008: where both causes
hit one pass, the deduction takes its kind from the pass's own damage. `cut_short` was covered in 94.7% of these logs, so the lower bound now deducts all of the
weather. On further seeds the least coverage is then 96.2% with 200 passes, and 95.5% with 1,000.

## New seeds

`python -m benchmarks.calibration 100 5000`, with the weighted rate factor. No earlier version was measured on these seeds. Over the 11 cases, the least
coverage is 96.5% for `lost`, 95.0% for `late`, 97.5% for `cut_short`, 98.0% for `interrupted`, 95.0% for the rate factor and 97.0% for ground outages.
The bias with declared weather was [reduced afterwards](bugs/calibration-biases.md), with the same intervals.
