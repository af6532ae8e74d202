# Files waited for a large pass beside idle small ones

- **Found by:** an independent tester of 3ea0a05, clients part (case
  `clients2-fragments-sized-for-one-pass`).
- **Symptom:** Files that did not fit in the only large pass, or that lost it, were never sent.
- **Cause:** The source kept the planned fragment size if one fragment had a route on empty
  contacts.
- **Fix:** It keeps that size only if its passes, without the largest, carry the submission and the
  source's stored bytes, or number 16, or if smaller passes cannot carry the rest. **Still open:** a
  source never fragments again, so a submission still waits if several large passes are lost,
  withdrawn or filled by other nodes' traffic. Fragmentation of bundles in custody was not
  attempted.
- **Failed attempt:** At first every file counted the same small passes as its reserve, so the
  headers of their fragments overflowed the large pass, and 214 of 230 files arrived
  (`clients3-small-fragments-overflow-large-pass`, by an independent tester of ab4fc20). The reserve
  must now carry the stored bytes too.
- **Cost:** Two or more route searches per submission above 512 bytes, instead of one, and smaller
  fragments in such plans.
- **Test:** `test_files_that_miss_the_wide_passes_take_short_ones`, whose last case is an expected
  failure
