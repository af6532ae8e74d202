# `passes` counted products that its scenario had dropped

- **Cases:** `operations-passes-counts-dropped`.
- **Found by:** an independent test of aabbd0fe, operations part.
- **Symptom:** For an option with a `drop`, no request could meet the deadlines, although its run was on time.
- **Cause:** The search and `run` used the scenario's traffic. The report used the traffic before its `[branch]`,
  with the earlier priorities.
- **Fix:** `whatif` and `passes` count the products that their input has left, with its priorities. A warning
  counts the others. A product that one option restores counts against the other options.
- **Failed attempts:** None.
- **Cost:** `products.csv` has no row for a product that the input drops.
- **Test:** `tests/tuner/test_miss_counts.py`.
