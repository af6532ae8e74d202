# Files waited for a large pass beside idle small ones

- **Found by:** an independent tester of 3ea0a05, clients part (case
  `clients2-fragments-sized-for-one-pass`).
- **Symptom:** Files that did not fit in the only large pass, or that lost it, were never sent.
- **Cause:** The source kept the planned fragment size if one fragment had a route on empty
  contacts.
- **Fix:** It keeps that size only if its passes carry the submission and the source's stored
  bytes, or if it fits in every pass and store of the plan, or if smaller passes cannot carry the rest.
  Bundles whose large passes are then lost take the small ones too (bundles-larger-than-passes.md).
- **Failed attempts:** Leaving the largest pass out, in case it is lost, gave every file tiny
  fragments, and 87 of 150 files arrived without any fault
  (`clients3-small-fragments-overflow-large-pass`, by an independent tester of ab4fc20). Requiring
  the small passes to carry the stored bytes too left two such files, and 100 of 150 arrived
  through a 20 MB relay (relay-share-strands-backlog.md). Both were undone.
  Counting 16 large passes as sufficient stranded a longer backlog; that limit is deleted.
  The rule itself cannot be: `balanced` spans small passes only after the last large one, and
  `cgr` and `sabr` never. Without it, 2 of 4 files arrive beside two large passes.
- **Cost:** Smaller fragments in such plans. A submission that does not fit in every pass takes one
  route search per pass that its source's backlog needs: about 6 ms for 10 GB on Halcyon,
  uncompiled, instead of 0.3 ms. A smaller one takes one search.
  On 300 random plans with 14 to 40 large passes, simulated with the sizes that a client gets,
  deleting the limit delivers more files in 80 (by over 5% in 41), and one or two fewer in 7 (by under 3%,
  all with `balanced`; not traced). The single search changed none of 6,000 sizes on 300 other plans.
- **Test:** `test_files_that_miss_the_wide_passes_take_short_ones`,
  `test_size_is_reduced_if_many_final_wide_passes_are_full` and
  `test_size_is_reduced_only_once_the_stored_bytes_fill_the_wide_pass`.
