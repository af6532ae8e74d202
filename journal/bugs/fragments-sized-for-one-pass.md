# Files waited for a large pass beside idle small ones

- **Found by:** an independent tester of 3ea0a05, clients part (case
  `clients2-fragments-sized-for-one-pass`).
- **Symptom:** Files that did not fit in the only large pass, or that lost it, were never sent.
- **Cause:** The source kept the planned fragment size if one fragment had a route on empty
  contacts.
- **Fix:** It keeps that size only if its passes carry the submission and the source's stored
  bytes, or if smaller passes cannot carry the rest. Each of the first 16 passes takes a route search. Each later search
  counts all remaining passes of its route's bottleneck link, which is an upper bound. At first, 16 passes counted as sufficient.
  Bundles whose large passes are then lost take the small ones too (bundles-larger-than-passes.md).
- **Failed attempts:** Leaving the largest pass out, in case it is lost, gave every file tiny
  fragments, and 87 of 150 files arrived without any fault
  (`clients3-small-fragments-overflow-large-pass`, by an independent tester of ab4fc20). Requiring
  the small passes to carry the stored bytes too left two such files, and 100 of 150 arrived
  through a 20 MB relay (relay-share-strands-backlog.md). Both were undone.
  Counting all large passes, not 16 (058b333), blocked a node for 0.5 s per submission behind a large backlog
  (`protocol7-client-submission-stalls-node`, by an independent tester), and was undone too.
- **Cost:** Two or more route searches per submission above 512 bytes, instead of one, and smaller
  fragments in such plans. Behind a backlog for 20,000 passes, a submission takes 1.5 ms uncompiled.
- **Comparison:** On 200 random plans with 14 to 150 large passes and simulated clients, counting beyond 16 passes delivers more
  files in 57 (by over 5% in 35), and one file fewer in 3, which were not traced. In all, 23,152 of 25,546 files arrive,
  against 22,462 before and 23,199 with one search per pass.
- **Limit:** Passes on 16 further links count as sufficient. So do later passes of a link whose onward route has ended.
- **Test:** `test_files_that_miss_the_wide_passes_take_short_ones`, `test_size_is_reduced_if_many_final_wide_passes_are_full`,
  `test_submissions_behind_a_backlog_take_few_route_searches` and
  `test_size_is_reduced_only_once_the_stored_bytes_fill_the_wide_pass`.
