# `links` credited deliveries to a flow whose link was out

- **Found by:** an independent test of 8896c97, connectors part
  (`connectors-links-counts-undelivered-as-delivered`).
- **Symptom:** 27 of 100 submissions of 1 B were attributed to the wrong flow.
- **Cause:** An arrival is identified by its content, and short random contents repeat.
- **Fix:** Files below 8 B are numbered per destination. More than their size can number are
  refused.
- **Rejected:** Matching by name: ION's receiver does not keep it, and the bundles are anonymous.
- **Cost:** At most 256 bundles of 1 B per endpoint.
- **Test:** `tests/links/test_start_script.py`, `test_each_arrival_counts_for_its_own_submission`
  and the one after it.
