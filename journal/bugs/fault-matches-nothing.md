# A fault that matched nothing was accepted

- **Found by:** an independent test of 8896c97, inputs part (`inputs-fault-matches-nothing`).
- **Symptom:** The rehearsal passed without its crash or outage.
- **Cause:** Only faults of one pass checked their time.
- **Fix:** A crash after the end, an outage or change during none of its links' contacts in any
  revision of the plan, and a pass fault of no duration are errors. A written scenario lists a fault
  only for the links that it affects.
- **Cost:** A case of `test_loader.py` had such a fault, and now overlaps a contact.
- **Test:** `tests/scenario/test_ineffective_input.py`, the first three tests.
