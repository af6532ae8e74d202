# Open: the memory estimate counts idle discards in runs that have none

- **Found by:** an independent test of unpaced runs.
- **Symptom:** With a limit of 4 GB, the estimate of 300 nodes falls from 1.76 to 1.46 GB. Their peak does not: 1.59 GB without the limit,
  and 1.62 GB with it.
- **Cause:** `wait_for_grant` discards only if its timeout exceeds 500 ms. That is at most 1.5 status periods, or 1.5 ms per node, so fewer than
  334 nodes never discard while idle. `needs_idle_discards`, which the estimate uses, considers only the memory.
- **Expected failure:** `test_no_idle_discards_are_expected_of_nodes_that_sleep_under_half_a_second` in `tests/emulator/test_heap_template.py`.
