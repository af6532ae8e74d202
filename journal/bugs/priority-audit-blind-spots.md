# The priority audit had three blind spots

- **Found by:** a review of the journal (K7).
- **Symptom:** Read in the code: the audit trusted a node's `link_mask` if the node had any policy, searched
  only the eight longest unrouted waits, and did not judge the repair of a declined block.
- **Cause:** Each was a shortcut for speed or simplicity.
- **Fix:** The audit derives the permitted links from the scenario's policies. It searches all waits: one
  search clears all those of a destination, and a group that has a route is bisected. `priority.before_repair`
  is new. The ledger has no services for client bundles and reports, so there the node's mask still decides
  among the links that a policy between the same nodes forbids.
- **Cost:** More searches where many expedited bundles have no route while bulk flows.
- **Test:** The edits `extend_bulk_burst_and_clear_masks`, `hide_among_longer_waits` and
  `relabel_before_repair` in `tests/analysis/test_audit_tampering.py`.
