# `priority.withheld` depended on the ledger's length, and ignored planned loss

- **Found by:** an independent tester of dd7be1a, core part (`core4-sabr-long-ledger-fails-audit`,
  `core4-lossy-contact-fails-audit`).
- **Symptom:** Fault-free runs failed their audit: with `sabr` and over 200,000 records, and with a contact that
  loses 80% or more. A withheld bundle could also pass in a long ledger, and fail in a short one.
- **Cause:** The route search saw only the current section's bookings, next hops and bulk bursts. It used gross
  rates, whereas `balanced` routes on rates net of the planned loss.
- **Fix:** Each section passes on the booked volume, the next hops, and each link's first bulk burst of every open
  wait. Rates are net of the planned loss.
- **Cost:** In a long ledger a route must now fit twice the node's expedited traffic since the start, as in a short
  one, and no longer only that of the section. The carried rows are one per hop and destination, and per open wait.
- **Test:** `tests/analysis/test_audit_false_claims.py`, the last three tests.
