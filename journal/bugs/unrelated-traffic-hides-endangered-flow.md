# Unrelated traffic hides a flow that a deadline makes expire

- **Symptom:** A daily deadline makes all 30 products of another flow expire, if 100 larger flows exist between two disconnected nodes. Without those flows or the deadline, all arrive. 0.5.0 loses as much.
- **Cause:** `_list_samples` in `solvers/deadline_safety.py` divides its samples among all flows. A sample of several submissions has the first creation time and the last expiry, so hours of lifetime become days.
- **Fix:** Whatever its bytes, a flow gets four samples per lifetime of its duration, from a budget of 4,000 with max-min fair shares. The flows that leave a node on a route of a flow with deadlines divide such a budget among only themselves. Beyond it the bug is [still open](open-long-samples-hide-endangered-flow.md).
- **Cost:** Up to 4,000 more samples in the set-up of a plan with deadlines, or nearly 8,000 if its flows exceed the first budget.
- **Found by:** an independent test, planner part.
- **Test:** `test_deadline_expires_no_product_beside_unrelated_flows` in `tests/solvers/test_deadline_suspension.py`.
