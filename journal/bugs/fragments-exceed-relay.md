# A file that nearly filled an endpoint was accepted in fragments that no relay could store

- **Found by:** an independent tester of 2e48da9, changes part (`changes9-file-fragments-exceed-relay`). Also in 0.3.0.
- **Symptom:** 988 kB from a 1 MB source through a 100 kB relay were accepted, never left, and blocked later files.
- **Cause:** Each fragment costs 256 B, so the endpoint had space only for fragments of 110 kB. No size suits both stores.
- **Fix:** The source refuses a client's submission if paths exist, and each has a store that is smaller than a fragment.
  A flow of that size is still accepted and expires, and `check` warns of it.
- **Failed attempts:** None.
- **Cost:** One search of the link graph at a node's first submission.
- **Test:** `test_submission_whose_fragments_fit_no_relay_is_refused`.
