# Quotas cost a plan with small stores up to 40%

- **Found by:** the continuations of [backlog](../backlog.md) (K17).
- **Symptom:** Half a day of `crossing` with load 4 and halved stores, seeds 41, 100 and 101, delivered
  42.3%, 46.0% and 47.7% with quotas, and 49.5%, 49.1% and 51.8% without. A small relay behind a 600 s link
  passed 288 of 480 bundles, which all arrive without quotas.
- **Cause:** The minimum-cost flow omits the storage of copies that await their custody signal. It therefore plans
  more than a full store can pass, and did not notice a store that only such copies fill.
- **Fix:** The flow's copies are counted afterwards. If they overfill a store, the plan gets reservations if it has under 500
  submissions and all fit, or else the
  linear program, which both model them. The program now also serves under 500 submissions, unless some can expire
  or nearly all could be reserved.
  If neither applies, the flow gives no quotas if its copies overfill a store, or if it fills one and drops traffic.
- **Failed attempts:**
  - No quotas whenever the flow fills a store: the shared relay of `tests/solvers/test_quotas.py` fell from 198 bundles to 155.
  - No quotas if the copies overfill one, without trying the program: 3 of 300 random plans with small relays gained over a point, and 5 lost.
  - A second flow on the storage that the copies leave: still 288, since bytes that cross a relay within one vertex take no storage.
  - Reservations whenever they apply: a plan of 600 bundles with two damaged passes fell from 370 to 290, and one in which
    a submission got no reservation from 21.3 to 14.5 MB.
  - Replacing the quotas of few submissions also if no store is overfilled: see [the regression](reservations-replace-feasible-quotas.md).
    The costs below were measured with that rule.
  - The program for few submissions that can expire: a plan with two lifetimes fell from 200 bundles to 185.
- **Cost:** Of those 300 plans, 25 deliver more than at dd7be1a and 3 less (100% to 97%, not traced; 86% to 81%, and to 75%). The last two are overloaded,
  and the program leaves traffic at its source that late binding passes. The mean rises from 82.1% to 82.8%.
  Sixty plans of `congested_plans.py` keep their digests. Of 13 overloaded workloads, six gain (`crossing` seed 41, with
  load 2 and halved stores, from 79.9% to 94.9%), and seed 104 falls from 87.1% to 84.7%. A `solar-system` plan with an
  eighth of its stores falls from 97.6% to 97.0%.
- **Superseded:** [One planning rule](../one-planner.md) deleted the minimum-cost flow and its two tests.
- **Test:** `test_quotas_deliver_no_less_than_routing_without_them` and `test_unconfirmed_copies_are_counted_for_too_many_submissions_to_reserve`.
