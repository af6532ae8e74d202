# Some changes altered the input before their time, and the run failed its audit

An independent test, scaling part, found both on random plans. 25340c81 has them too. The nodes follow each stage's `ResolvedBranch.radio`,
but the audit reads the final `RunConfig.radio`, and the two disagreed before the change. The tests are in `tests/scenario/test_unchanged_past.py`.

## A change took the antenna from a signal in flight

- **Symptom:** A probe has transmitted since 1,000 s, with 300 s of light time. At 1,100 s, a change adds a near pass that gets the station's only
  antenna at 1,150 s. The audit reported `link.outside_plan` and, if the actual rate was not the planned one, `link.rate`.
- **Cause:** `find_sender_known_contacts` ended the pass at the revision's time, not at `Branch.link_times`, so the segment in progress was outside
  it. The earlier time left the plan, so `resolve_contacts` gave it the planned rate.
- **Fix:** A transmitter keeps the time until `link_times`, and `link_times` covers transmissions that have no antenna on arrival. The radio has the
  sampled rate whether or not its signal is received. That takes a second sample if there is such time.
- **Rejected:** Splicing the stages' radios into the final one would satisfy the audit, but a transmission's rate would still depend on a later update.
- **Wrong guess:** The first fix kept what the previous revision had. With two updates at the change's time, that is not what the transmitter knows.

## A later branch altered the rates of unlisted time

- **Symptom:** A change with `past_seed` precedes the end of a log of lower rates, and `whatif --at` follows it. The time between that end and
  `--at` then had the planned rate instead of the log's median. The audit reported `link.rate`. A later `cancel` could alter the median itself.
- **Cause:** `tabulate_link_values` took the median over the final plan, and had one `is_log` for all seed branches.
- **Fix:** The median is that of the scenario's own files. The planned values replace it only from the first seed branch after the log's end.
  One table still serves all stages, so the cost does not grow with their number.

## Cost

Digests change for the scenarios above, and where a plan update takes the antenna from a signal whose actual rate is not the planned one.
