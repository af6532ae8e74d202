# Fragments of leading rows slow an exchange of backlogs (open)

- **Found by:** an independent tester, routing part (`routing6-leading-fragments-expire-backlogs`).
- **Symptom:** Two nearly full neighbors with unequal rows deliver 7 of 20 within their lifetimes; 0.3.0 delivers all.
  It was the one clear loss in about 1,390 random plans, of which 11 improved.
- **Cause:** The backlogs count as blocked, because neither node has space for the other's largest bundle. Their leading
  rows get 4 kB fragments (backlog-deadlock.md), although this exchange succeeds without them, and sooner. Their overhead reduces one node's free storage from
  10,445 to 9,421 B, so a row of 10,217 B no longer fits in the first pass. Its delivery would have freed the space for whole bundles.
- **Failed attempts:** Fragmenting 2, 4 or 8 times as many bytes of leading rows; rows still expire. Two rules pass the test, but make other random pairs of
  unequal backlogs lose over 5 points:

  | No leading fragments if | Plans | Better | Worse |
  |---|---|---|---|
  | The rows that fit at once would free the space for two bundles | 400 | 30 | 7, by up to 33 |
  | They would do so only without the fragments' overhead | 1,000 | 25 | 1, by 16 |

- **Test:** `test_opposing_backlogs_of_unequal_rows_arrive_within_their_lifetimes` is an expected failure.
