# The last advertisement applied for ever

- **Cases:** `protocol-stale-credit-forever`.
- **Found by:** an independent test of 8896c97, protocol part.
- **Symptom:** If the last return contact ended while a relay was full, its neighbor never sent again.
- **Cause:** Only a later signal replaced the credit, the bytes in flight, a claim or a grant.
- **Fix:** When the plan has no route for another signal of a neighbor, the node discards its credit, claim
  and grant, and sends as on a one-way link.
- **Cost:** As on any one-way link, a block that the relay then declines is not resent.
- **Test:** `test_credit_ends_with_the_last_return_contact`, and `fault_simulation --distant`.
