# Each file beyond the large passes took 256 route searches

- **Found by:** an independent tester, clients part: `clients8-small-pass-search-stalls-node`. No release has the bug.
- **Symptom:** `send` of 1,000 files blocked its node for 3 s, and wall delays on other links were off by 600%.
- **Cause:** Once the backlog exceeded the large passes, each submission counted the small ones again
  ([fragments-sized-for-one-pass.md](fragments-sized-for-one-pass.md)), with one search per pass and fragment size.
- **Fix:** Submissions with one destination, priority and link policy share those searches until the first route has ended. The
  sizes that are tried are powers of two, and the lifetime is applied afterwards, so that differing files share them too.
- **Cost:** A reduced fragment size can be up to twice or half what it was.
- **Test:** `test_submissions_beyond_the_large_passes_share_their_route_searches`, and the two that follow it, in
  `tests/client/test_client_fragments.py`.
