# Hosts deleted stores that had bundles in custody

- **Found by:** An independent test of 8896c97, operator part:
  `operator-hosts-delete-stores-in-custody`.
- **Symptom:** After a failed `stop` and a `resume`, `status` showed 0 stored bytes, and the hosts
  deleted stores with three accepted bundles.
- **Cause:** The launcher decided from the status rows, in which a node that restarts after its close
  reports zeros.
- **Fix:** It decides from the audited summary: no `held` or `report_pending` submission and no stored
  byte. The status of an audited run takes its figures from the summary.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/cluster/test_collection.py`:
  `test_hosts_keep_the_stores_if_a_node_with_custody_restarted_after_its_close`.
