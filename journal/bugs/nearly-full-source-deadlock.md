# A submission that nearly filled its source deadlocked (partly open)

- **Found by:** an independent tester of dd7be1a, clients part (`clients4-nearly-full-source-deadlocks`).
- **Symptom:** 194 kB at a 200 kB source, and 320 kB for it at a 500 kB neighbor, never moved.
- **Cause:** If no fragment size left space for one more fragment, the submission stayed one bundle,
  which the neighbor had no space for.
- **Fix:** It gets the size for which a fragment and the overhead of all are least together, or the
  nearest that the source can store. Flows use the same function.
- **Still open:** If the neighbor is as full, as with 970 kB in each of two 1 MB stores, no size leaves
  either node space for a fragment. A source cannot know that when it accepts. Refusing all such
  submissions would also refuse those that arrive, and a backlog cannot be refused.
- **Failed attempts:** None.
- **Cost:** More fragments for such submissions, which leave their source almost no storage.
- **Test:** `test_submission_that_nearly_fills_its_source_passes_a_backlog_for_that_source`.
  `test_neighbors_exchange_submissions_that_nearly_fill_both` is an expected failure.
