# Open: several plan updates that change nothing make products expire

- **Symptom:** Three updates with the same contacts, two of them during a pass, cost 5 of 20 products. 0.5.0 delivers all.
- **Cause:** Each `_Revision` in `solvers/planned_past.py` starts with empty `_airtimes`, so it books again the time that a transfer of the
  previous revision takes after the update. The past then counts 32 MB as delivered through a pass of 22.5 MB.
- **Found by:** an independent test, inputs part.
- **Expected failure:** `test_updates_during_a_pass_deliver_every_product` in `tests/solvers/test_repeated_updates.py`.
- **Partly fixed:** The revisions share their bookings, and the case loses 1 product instead of 5. A revision still takes the airtime of a
  transfer in progress for free. [plan-revisions](../plan-revisions.md) has the attempts.
