# Open: beyond the sample budget, a deadline can make another flow expire

- **Symptom:** Beside 800 flows of six submissions from the same node, a daily deadline makes all 20 products of another flow expire. 0.5.0 has no suspension at all.
- **Cause:** The flows need over 4,000 samples, so a sample of `solvers/deadline_safety.py` spans several lifetimes, and overstates them.
- **Attempt:** [More samples](unrelated-traffic-hides-endangered-flow.md) only moved the limit. Flows that share no sender with a flow with deadlines no longer count toward it, which cures the case that was found.
- **Second trigger:** The senders of all flows with deadlines share one budget. One deadline between the disconnected nodes therefore brings that case back (an independent test, changes part).
- **Rejected on paper:** Forwarding some periods exactly protects only those periods. Suspending the deadlines on every busy hop with long samples would make them miss in most large plans.
- **Found by:** an independent test, planner part.
- **Expected failures:** `test_deadline_expires_no_product_beside_unrelated_flows[800-6-orbiter]` and `test_deadline_expires_no_product_beside_a_disconnected_deadline` in `tests/solvers/test_deadline_suspension.py`.
