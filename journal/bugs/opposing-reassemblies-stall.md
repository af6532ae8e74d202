# A partial reassembly stalls opposing traffic between two full stores (open)

- **Found by:** `python -m verification.fault_simulation --distant --seed 642931`. dd7be1a fails too.
- **Symptom:** Two 1 MB nodes, 17 minutes apart, deliver 117 of 123 submissions in 50 days. One of 813 kB from b to a, two of
  227 kB and three of 13 kB from a to b stay held. Nothing is lost.
- **Cause:** Not established. At the end, a holds two of the seven fragments of the large submission and its own bundles, and b
  holds the other five. The exchange moves only one 13 kB bundle every 12 hours; they have not run out when the plan ends,
  so this may be starvation and no deadlock.
- **Fix:** None attempted.
- **Test:** `test_submission_of_most_of_a_store_is_delivered_against_opposing_traffic` in
  `tests/protocol/test_distant_seeds.py`, an expected failure.
