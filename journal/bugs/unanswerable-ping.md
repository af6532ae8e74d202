# A failed parallel link waited for the answer to a ping that could not arrive

- **Found by:** an independent tester of 935ed11, protocol part. Cases: `protocol3-ping-wastes-next-pass`,
  `protocol3-failed-link-never-recovers-without-return`.
- **Symptom:** After an outage, a fast link carried no data in a pass that was shorter than the round trip, or
  after the last return contact. 5 and 30 of 100 MB arrived; 0.3.0 delivered 100 and 96.
- **Cause:** Since [failed-link-test-block](failed-link-test-block.md), only an answer ends the substitution,
  whether or not the plan permits one.
- **Fix:** If no answer can arrive within its pass, a failed link carries what the working links leave
  waiting. It is still served last, and still sends pings while nothing waits.
- **Cost:** A link that is still dead then loses those segments, as in 0.3.0. A recovered link with a longer
  pass still idles until the answer, including the wait for a return contact.
  Of 970 random plans, this fix and [the next](late-link-beside-expedited.md) changed 12 by over 1% of the
  offered bytes: six gained up to 6%, and six lost up to 24%. Two of those now deliver less than 0.3.0: 19
  against 21 MB, and 4 against 5 MB.
- **Test:** `test_failed_link_uses_a_pass_that_is_shorter_than_the_round_trip`,
  `test_failed_link_resumes_without_a_return_contact`.
