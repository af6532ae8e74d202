# A command archived the scenario that it had read

- **Found by:** an independent test of aabbd0fe, answers part: `answers-output-replaces-input-option`.
- **Symptom:** `whatif out/options/a second.toml --out out` moved its input to `previous/`. Repeating it answered for another scenario, or failed.
- **Cause:** Nothing compared the input's path with the outputs.
- **Fix:** A loaded scenario has its path, and stays in place. `whatif` and `passes` refuse an option of its name, and `tune` gives such a remedy another.
  `sweep` and `calibrate` refuse an input inside their outputs.
- **Failed attempt:** Refusing every input inside an output also refused `tune OUT/remedies/NAME --out OUT`, which has one meaning.
- **Test:** The last three tests of `tests/tuner/test_changed_input.py`.
