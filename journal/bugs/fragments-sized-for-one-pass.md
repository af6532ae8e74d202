# Files waited for a large pass beside idle small ones

- **Found by:** an independent tester of 3ea0a05, clients part (case
  `clients2-fragments-sized-for-one-pass`).
- **Symptom:** Files that did not fit in the only large pass, or that lost it, were never sent.
- **Cause:** The source kept the planned fragment size if one fragment had a route on empty
  contacts.
- **Fix:** It keeps that size only if its passes carry the submission and the source's stored
  bytes, or number 16, or if smaller passes cannot carry the rest.
  Bundles whose large passes are then lost take the small ones too (bundles-larger-than-passes.md).
- **Failed attempts:** Leaving the largest pass out, in case it is lost, gave every file tiny
  fragments, and 87 of 150 files arrived without any fault
  (`clients3-small-fragments-overflow-large-pass`, by an independent tester of ab4fc20). Requiring
  the small passes to carry the stored bytes too left two such files, and 100 of 150 arrived
  through a 20 MB relay (relay-share-strands-backlog.md). Both were undone.
  Counting all large passes, not 16 (058b333), blocked a node for 0.5 s per submission behind a large backlog
  (`protocol7-client-submission-stalls-node`, by an independent tester), and was undone too.
- **Cost:** Two or more route searches per submission above 512 bytes, instead of one, and smaller
  fragments in such plans.
- **Test:** `test_files_that_miss_the_wide_passes_take_short_ones` and
  `test_size_is_reduced_only_once_the_stored_bytes_fill_the_wide_pass`.
