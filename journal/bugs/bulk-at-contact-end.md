# Bulk passed expedited bundles that were replanned toward their previous hop

- **Found by:** `python -m verification.fault_simulation --distant --seed 640338`. dd7be1a fails in the same way.
- **Symptom:** The audit reported `priority.bulk_first`. With 16 ms of a contact to a left, six expedited bundles moved to d, a bulk
  segment to a started, and the bundles moved back to a, all in one instant.
- **Cause:** `balanced` plans a class without regard to where each bundle came from, and d was these bundles' previous hop. Only d's link
  noticed that, when it next looked for a block, and sent them to a queue that avoids d. Until then they waited for a hop that would not take
  them, and a's link was free for bulk. If d's contact was closed, that lasted until it opened, whole passes of bulk went first,
  and the audit passed, because the ledger named d.
- **Fix:** When an expedited class changes its next hop, the bundles whose new route revisits a node leave it at once, before any link is served.
- **Cost:** One more pass over the class, whose ranges that change already records.
- **Test:** `test_no_bulk_starts_while_expedited_bundles_are_rerouted_at_the_end_of_a_contact` in
  `tests/protocol/test_distant_seeds.py`, and `tests/protocol/test_expedited_rerouting.py`.
