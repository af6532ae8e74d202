# Quotas cost an overloaded plan with small stores up to 15%

- **Found by:** the continuations of [backlog](../backlog.md) (K17).
- **Symptom:** Half a day of `crossing` with load 4 and halved stores, seeds 41, 100 and 101, delivered
  42.3%, 46.0% and 47.7% with quotas, and 49.5%, 49.1% and 51.8% without.
- **Cause:** If the linear program is skipped, the minimum-cost flow gives the quotas. It omits the
  storage of copies that await their custody signal, so it plans more than a full store can pass.
- **Fix:** Such a flow gives no quotas if it both fills a store and drops traffic.
- **Failed attempt:** No quotas whenever it fills a store. At load 2 those plans then delivered 93%, 95%
  and 99% instead of 78%, 93% and 95%, but the shared relay of `tests/solvers/test_quotas.py` fell from
  198 bundles to 155, and `solar-system` with an eighth of its stores and load 3 from 86.8% to 86.2%.
  Plans that the flow believes to fit therefore keep their quotas, and that loss: 288 of 480
  bundles in `test_quotas_deliver_no_less_than_routing_without_them`, which is expected to fail.
- **Cost:** None measured.
- **Test:** `test_plan_without_a_linear_program_gets_no_quotas_that_overfill_a_relay`.
