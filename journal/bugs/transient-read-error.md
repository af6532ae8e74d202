# A transient read error delivered zeros, or discarded intact bundles

- **Found by:** an independent tester of a35685f, clients part (`clients13-read-error-zeros-green-bytes`,
  `clients13-recv-discards-after-read-error`). Both came with the fix in [unreadable-sector.md](unreadable-sector.md).
- **Symptom:** After a few `EIO`, a green file was saved with a page of zeros. If reads failed during a `recv` on an ended
  run, it acknowledged all 20 intact files as damaged.
- **Cause:** An unreadable page reads as zeros. A green payload was verified with a second read, not in the delivered
  buffer. And a failed read could not be told from wrong bytes.
- **Fix:** `match_range` checks the buffer that is delivered, forwarded or exported. After a run, a failed read raises
  `UnreadablePayloadError`: `recv` tries other nodes' copies and otherwise acknowledges nothing. An export marks such a
  payload, and the next `recv` or `extract` fetches it again. A running node retries the read for 30 s.
- **Later:** A running node still reported a payload as damaged after those 30 s; see
  [unreadable-payload-discarded.md](unreadable-payload-discarded.md).
- **Cost:** Such a node pauses for 30 s per unreadable page ([read-timeout-per-payload.md](read-timeout-per-payload.md)). After a run, a permanently unreadable only copy blocks `recv`;
  `extract` saves the others.
- **Tests:** `tests/store/test_read_errors.py`, and those that use `fail_reads` in `tests/client/test_ended_stores.py` and
  `tests/cluster/test_collection.py`.
