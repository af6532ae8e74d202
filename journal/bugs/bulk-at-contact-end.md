# A bulk segment passes expedited bundles at the end of a contact (open)

- **Found by:** `python -m verification.fault_simulation --distant --seed 640338`. dd7be1a fails in the same way.
- **Symptom:** The audit reports `priority.bulk_first` at node e, for link e->a. All 113 submissions are delivered.
- **Cause, from the ledger:** Six expedited bundles are queued for a from 5208 s. At 5822.984 s the contact has 16 ms left, and one
  of them needs 17 ms. In that one instant, `balanced` routing moves them to d, a bulk block to a starts, and they are queued for
  a again. One bulk segment is sent before its session is cancelled; the first expedited bundle leaves for a at 26807 s.
  The audit counts a change of the next hop that is reverted in the same instant as one wait, so the violation is real.
  Why the router reverts its choice, and why it starts a block that cannot finish, is not traced.
- **Fix:** None attempted.
- **Test:** `test_no_bulk_starts_while_expedited_bundles_are_rerouted_at_the_end_of_a_contact` in
  `tests/protocol/test_distant_seeds.py`, an expected failure.
