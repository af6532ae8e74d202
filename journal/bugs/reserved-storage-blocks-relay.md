# A nearly empty relay declined bundles to keep reserved storage

- **Found by:** an independent test of the changes after dd7be1a, routing part. No release has the bug. Cases:
  `routing6-reserved-storage-blocks-fault-free-plan`, `-blocks-pass` and `-expires-alarms`.
- **Symptom:** After one lost pass, 2 of 8 expedited bundles and 0 of 8 reserved bulk submissions crossed a 1 MB relay,
  against 8 and 4. Second copies blocked the bulk without any fault. A client's expedited files expired for bulk that was due four hours later.
- **Cause:** For [K16](feasible-plans-lose-data.md), a relay declined bundles without a reservation, whatever their priority, that would take
  the storage of reserved submissions. Those could not overtake the declined bundles at the sender, so neither used the storage. The relay also
  assumed that a bundle stays for the longest gap of any outbound link.
- **Fix:** The rule is removed (57dd1a2 and a04bdee). The 216 three-node plans below cover every pair of priorities, with a lost
  pass, second copies, or reservations that are due one pass later. A plan counts if its bundles or bytes differ by over 12%.

  | Storage is kept from | Worse than dd7be1a | Better | Of K16's three seeds, pass |
  |---|---|---|---|
  | Every bundle without a reservation | 36 | 6 | 3 |
  | Those of lower priority than the reservation | 6 | 0 | 1 |
  | None (chosen) | 0 | 0 | 0 |

- **Failed attempt:** The second row. Declined bulk still delays the reserved submissions of later passes, and still expires at an empty relay.
- **Cost:** K16 is open again, as at dd7be1a.
- **Test:** `tests/protocol/test_unreserved_bundles.py`.
