# `--backlog-at` omitted accepted submissions of a `retry` flow

- **Found by:** an independent tester of a35685f, operator part (`operator13-backlog-omits-accepted-retry-rows`). Also in 0.3.0.
- **Symptom:** Beside one waiting image, the file listed 3 of 100 accepted telemetry submissions. `explain` dated the image's acceptance at its creation.
- **Cause:** The storage sum included omitted rows, so every row after the first that did not fit was dropped.
- **Fix:** A row that does not fit omits only the later ones of its flow, as at a source. `explain` no longer claims a time of acceptance for such flows; the ledger has none.
- **Twin:** A waiting submission that fitted only into the store's reserve displaced accepted ones (`answers14-backlog-waiting-row-displaces-accepted`, by an independent
  tester of 97fd3c9). The sum now keeps that reserve, as admission does. It omits admission's floors, so which of the last rows waited remains an estimate.
- **Failed attempts:** None.
- **Cost:** One pass over the rows per waiting flow of a node.
- **Test:** `test_waiting_retry_flow_leaves_the_rows_of_other_flows`.
