# Repetitions took session slots, airtime of other blocks, and one ledger record per segment

- **Found by:** an independent tester of dd7be1a, core part (`core4-repetitions-take-session-limit`), and a
  comparison of random plans with 0.3.0.
- **Symptom:** With `ltp.max_sessions=4`, 5,674 of 8,750 bundles arrived, and 8,666 with 0.3.0. On parallel links,
  a run had 60,000 bursts of one segment, and lossy blocks waited behind repetitions of blocks from a loss-free link.
- **Cause:** A repeating session counted as open bulk. Its key exceeded that of an empty queue, so it always yielded.
  Its repetition count came from the highest loss rate of all open links.
- **Fix:** It does not count against the limit, its key precedes an empty queue's, and only the links that carried
  the block set the count. Any idle link takes a repetition.
- **Cost:** Up to 128 repeating sessions are open besides `max_sessions`.
- **Test:** The last three of `tests/protocol/test_one_way_links.py`.
