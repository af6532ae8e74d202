# After a run, a damaged copy hid the intact copy of another node

- **Found by:** An independent tester of 8896c97, connectors part:
  `connectors-recv-discards-bundle-with-intact-copy`, `connectors-extract-skips-intact-green-copy`.
- **Symptom:** `recv` acknowledged a damaged copy, after which `extract` omitted the previous hop's intact
  one. `extract` called a bundle damaged if the intact copy had more green gaps.
- **Cause:** Both chose a copy before they verified any.
- **Fix:** A receiver of an ended run falls back to the other nodes' copies, and stops without an
  acknowledgement if one of those nodes cannot be read. Both commands report the gaps of the copy
  that they save.
- **Failed attempts:** None.
- **Cost:** A payload with a green part may be read twice.
- **Test:** `tests/client/test_ended_stores.py`: `test_intact_copy_of_either_node_is_saved`,
  `test_damaged_bundle_is_not_acknowledged_while_another_store_is_unreadable`.
