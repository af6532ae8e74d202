# `tune` did not try repetitions on a one-way link with few losses

- **Cases:** `answers2-tune-skips-fixed-timers`.
- **Found by:** an independent tester of 8b85335, answers part.
- **Symptom:** "Not found", although `timers.policy=fixed` delivered everything. The diagnosis did
  not name the missing return contact.
- **Cause:** Both required a planned or measured loss rate, and fewer than 10 lost segments give none.
- **Fix:** After a miss, the search also tries repetitions on all hops without a return link. The
  diagnosis reads the loss from the failing sample's actual contacts.
- **Failed attempts:** None. **Cost:** One more candidate after a miss on a plan with one-way hops.
- **Test:** `test_no_partial_result_contradicts_the_final_one`,
  `test_result_delivers_no_less_than_the_start_when_nothing_delivers_everything`.
