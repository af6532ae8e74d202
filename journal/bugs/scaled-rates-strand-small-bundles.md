# A large flow on another link left small expedited bundles without a route

- **Found by:** an independent tester, links part: `links10-unrelated-file-strands-expedited`. A regression of 27318e2, which no release had.
- **Symptom:** With 65 kB segments and 5% or 10% loss, 0 of 4 expedited commands arrived while bulk used their passes. At 10%, the audit failed with `priority.withheld`.
- **Cause:** The routing rate of every contact had the segment loss of the plan's largest bundle. It fell to 9% or 0.75% of the link's rate, so no pass seemed to fit a command.
- **Fix:** The scaling of the rates is undone; that of reservations stays. A size per link or class would not suffice: a single 60 kB bundle was also never sent,
  although its repairs fit in later passes.
- **Comparison:** Against 4ee862d, of 600 plans with large segments and up to 10% loss, 25 are clearly better and 8 worse, and none fails the audit.
  The 8 come from the scaled reservations: 6 of them no longer get any. That scaling alone makes 21 of the 600 better and 10 worse.
  With the scaled rates, 96 of 1,141 were better, 104 were worse and 2 failed it. Two grids of 112 plans had 13 worse and 4 failed audits, and now have none.
- **Cost:** `balanced` again overestimates the rate of a lossy link with large segments ([loss-ignores-segment-size.md](loss-ignores-segment-size.md)).
- **Test:** `test_large_flow_leaves_small_expedited_bundles_a_route_on_a_lossy_link` in `tests/protocol/test_large_segment_loss.py`.
