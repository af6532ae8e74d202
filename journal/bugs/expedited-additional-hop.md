# Bulk passed an expedited bundle on its second next hop

- **Found by:** an independent test of 8896c97, protocol part. Cases: `protocol-held-expedited-after-bulk`,
  `protocol-split-expedited-after-bulk`.
- **Symptom:** 1,511 later bulk bundles reached a hop before an expedited bundle that waited for it and for a
  detour. A divided submission waited 12 s behind bulk. The audit passed.
- **Cause:** `balanced` can assign one class queue to several next hops, but only the first held back bulk.
  The ledger named another hop only in the instant of the `FORWARD`, and the audit trusted that time.
- **Fix:** An expedited queue holds back bulk on every hop that may still take bytes from it. A `ROUTE` record
  names each additional hop when it is chosen, and the audit counts the wait from there. Without that record,
  it dates a wait back if the projected arrival has passed, or if the end of a burst on that hop directly
  precedes the change. The ledgers of 8896c97 for both cases now fail.
- **Failed attempts:** Counting every wait from the bundle's arrival at the node was rejected on paper: a real
  change of route, as after an outage, would fail the audit.
- **Cost:** Bulk for a full hop also waits while the expedited bundle has a later detour.
- **Test:** `tests/protocol/test_expedited_hops.py`, and the defects `ignore_additional_hops` and
  `conceal_additional_hops`.
