# A submission that nearly filled its source deadlocked (partly open)

- **Found by:** an independent tester of dd7be1a, clients part (`clients4-nearly-full-source-deadlocks`).
- **Symptom:** 194 kB at a 200 kB source, and 320 kB for it at a 500 kB neighbor, never moved.
- **Cause:** If no fragment size left space for one more fragment, the submission stayed one bundle,
  which the neighbor had no space for.
- **Fix:** It gets the size for which a fragment and the overhead of all are least together, or the
  nearest that the source can store. Flows use the same function.
- **Still open:** If the neighbor is as full, as with 970 kB in each of two 1 MB stores, no size leaves
  either node space for a fragment.
- **No exchange is possible** at that size while only sources fragment. Input buffers leave each node 990 kB,
  so with n fragments in all, the two have 40,000 - 256 n bytes free, and no larger fragment can move.
  Before the first delivery, one submission and at least 950 kB of the other must move: 1.92 MB.
  But n (40,000 - 256 n) is at most 1.57 MB. The bound excludes every fragmentation from 968 kB on.
  A fix needs fragmentation in custody, which only postpones the limit, or a refusal.
- **Failed attempts:**
  - Larger fragments with a short last one, to pool the free storage of both nodes. Of 30 sizes for 960 and
    965 kB, none delivered: eviction needs space for a whole fragment at one node.
  - Refusing a submission that leaves its source no space for one fragment, in `count_submittable`. That passes the
    test, but a source cannot know how full its neighbor will be. It therefore also refuses, on an empty
    store and for good, submissions that arrive today, such as 186 kB at a 200 kB source.
- **Cost:** More fragments for such submissions, which leave their source almost no storage. See fragment-overhead.md.
- **Test:** `test_submission_that_nearly_fills_its_source_passes_a_backlog_for_that_source`.
  `test_neighbors_exchange_submissions_that_nearly_fill_both` is an expected failure.
