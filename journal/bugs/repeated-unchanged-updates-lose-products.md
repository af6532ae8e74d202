# Several plan updates that changed nothing made products expire

- **Found by:** an independent test, inputs part.
- **Symptom:** Three updates with the same contacts, two of them during a pass, cost 5 of 20 products, and 1 after a first fix. 0.5.0 delivered all.
- **Cause:** Every update was planned anew, from an estimate of the past. That plan gave away the airtime of a transfer in progress, and had no
  reservation for its unsent fragments, which were then sent last or rerouted.
- **Fix:** Nodes ignore a revision whose contacts, settings and forecast they already have (`PlanRevision.is_redundant`). In any other,
  a reserved transfer in progress keeps its airtime and its reservation. [plan-revisions](../plan-revisions.md) has the figures.
- **What remains:** The past is still an estimate, so an update that changes only an unusable contact can cost a product.
- **Test:** `tests/solvers/test_repeated_updates.py`.
