# 30 s of read errors discarded intact bundles

- **Found by:** an independent test of aabbd0fe, stores part. Case: `stores-read-errors-discard-payloads` (K40).
- **Symptom:** Reads of a running node failed for 35 s. It released three accepted files as damaged, and `extract` saved none.
- **Cause:** After its retries, `reread_payload` returned zeros, which its callers could not tell from wrong bytes.
- **Fix:** It also says whether both replicas were readable, and otherwise the read raises `PayloadReadError`. The bundle stays in
  custody. A destination reads each submission before the handover, and tries an unreadable one again every second, so that it gets no
  mailbox number and blocks no other. A sender marks the block as damaged, so the next hop declines that bundle, and holds it
  outside its queues until a read succeeds, which it tries every minute of plan time.
- **First attempt:** The sender treated it as a refused bundle. An independent test (`unreadable-expedited-blocks-hop`) showed that an
  expedited one then held all lower priorities of its hop until they expired.
- **Rejected:** Reporting it as damaged and keeping its extent for `extract`: the report would be false. Renumbering an unreadable mailbox
  entry: a receiver may have saved it under the old number.
- **Cost:** A handover reads the payload twice. A sector that fails after the handover blocks that mailbox, with an error, until the run ends;
  `extract` then saves the others. `explain` shows an unreadable bundle at a sender as held without a route.
  If bulk passes an expedited one, the audit reports that as `priority.withheld`, which is true; holding the bulk would lose it.
- **Tests:** `tests/cluster/test_unreadable_payloads.py`.
