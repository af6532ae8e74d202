# With its quotas, one overloaded source can deliver less

- **Status:** The reduced plan is fixed by [one planning rule](../one-planner.md). The other plans were not replayed.
- **Found by:** an independent tester of 3391a60, storage part (`storage14-single-source-quotas-deliver-less`).
- **Symptom:** One flow overloads a slow direct link and relays to a destination that stores four submissions, without faults. 22 of 156 arrive,
  as in 0.3.0, against 34 in a35685f. Nothing is lost, and the audit passes. Of about 610 random plans, 13 deliver over 10% less than in a35685f and 6 over 10% more.
- **Cause:** 60c8ed5 [keeps the quotas](relay-share-idles-link.md) of such a plan. In the plan reduced to one relay, the direct link then delivers a submission every 338 or 675 s in later passes,
  instead of every 191 s. Why the quotas leave it idle was not traced.
- **Fix:** None was attempted. 60c8ed5 stays, because without it other plans deliver up to 39 points less than in 0.3.0.
- **Test:** `test_quotas_of_one_overloaded_source_do_not_lower_delivery`, a smaller plan that delivered 42 instead of 45.
