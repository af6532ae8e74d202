# A scripted fault hid what `--from-run` measured, although the run never had that fault

- **Cases:** `v-samples-scripted-fade-hides-measured-rate`, a regression from 0.5.0, and `v-samples-overlapping-fades-learned-again`.
- **Found by:** an independent test of f5cfa1c6.
- **Symptom:** A run measured half the planned rate. With a fade to 75% scripted for that period, `tune` reported no contradiction and exited with 0.
- **Cause:** Every measurement within a fault's period was discarded as that fault's effect.
- **Fix:** Only one that agrees with the fault is: a rate or light time within 1%, or a count of losses that is not far from the expected one. The run's own faults are not consulted, because the tuner learns only from the ledger.
- **Failed attempts:** The first fix tested a loss on all bursts of its period, also where a later fault replaced it, and so learned overlapping faults again. Each fault is now tested on its own bursts.
- **Cost:** None.
- **Test:** `tests/tuner/test_sample_conditions.py`, `test_fault_that_the_run_lacked_hides_no_measurement` and `test_overlapping_scripted_losses_are_not_learned`.
- **Two false contradictions** followed (an independent test: `small-segments-learn-scripted-loss`, `outage-in-fade-learns-loss`). The expected
  loss was not scaled down for small segments, and a burst that an outage had truncated counted as random loss. Both are corrected.
  Tests: `tests/tuner/test_scripted_losses.py`.
