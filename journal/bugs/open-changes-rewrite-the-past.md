# Open: some changes alter the input before their time, and the run fails its audit

An independent test, scaling part, found both on random plans. 25340c81 has them too. The nodes follow each stage's `ResolvedBranch.radio`,
but the audit reads the final `RunConfig.radio`, and the two disagree before the change.

## A change takes the antenna from a signal in flight

- **Symptom:** A probe has transmitted since 1,000 s, with 300 s of light time. At 1,100 s, a change adds a near pass that gets the station's only
  antenna at 1,150 s. The audit reports `link.outside_plan` and, if the actual rate is not the planned one, `link.rate`.
- **Cause:** `find_sender_known_contacts` ends the pass at the revision's time, not at `Branch.link_times`, so the segment in progress is outside
  it. The earlier time leaves the plan, so `resolve_contacts` gives it the planned rate.

## A branch follows the end of a log

- **Symptom:** A change with `past_seed` precedes the end of a log of lower rates, and `whatif --at` follows it. The time between that end and
  `--at` then has the planned rate instead of the log's median. The audit reports `link.rate`.
- **Cause:** `tabulate_link_values` derives one table for all stages from the final scenario, with one `is_log` for all seed branches.

The expected failures are in `tests/scenario/test_open_change_bugs.py`.
