# A command archived the scenario that it had read

- **Found by:** an independent test of aabbd0fe, answers part: `answers-output-replaces-input-option`.
- **Symptom:** `whatif out/options/a second.toml --out out` moved its input to `previous/`. Repeating it answered for another scenario, or failed.
- **Cause:** Nothing compared the input's path with the outputs.
- **Fix:** A loaded scenario has its path. `whatif`, `passes`, `tune`, `sweep` and `calibrate` refuse one inside an output that they would replace.
- **Test:** `test_input_inside_the_replaced_outputs_is_refused` in `tests/tuner/test_changed_input.py`.
