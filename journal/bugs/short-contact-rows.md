# A link sent nothing if its rows were shorter than a segment

- **Found by:** an independent test of 8896c97, protocol part. Cases: `protocol-short-rows-never-send`.
- **Symptom:** A pass of 4 h at 160 bit/s, in rows of 60 s, carried 0 B.
- **Cause:** The aggregator and the transmitter required a segment to fit in one row, while the router merged
  adjacent rows.
- **Fix:** A segment may span adjacent rows, at the least of their rates, unless it would end sooner by
  starting with the next row. `link.rate` checks that rate.
- **Cost:** Digests change where a link transmits across a row boundary.
- **Test:** `test_segment_spans_adjacent_contacts` in `tests/protocol/test_stalls.py`.
