# Fragments of leading rows slow an exchange of backlogs (open)

- **Found by:** an independent tester, routing part (`routing6-leading-fragments-expire-backlogs`).
- **Symptom:** Two nearly full neighbors with unequal rows deliver 7 of 20 within their lifetimes; 0.3.0 delivers all.
  It was the one clear loss in about 1,390 random plans, of which 11 improved.
- **Cause:** The backlogs count as blocked, because neither node has space for the other's largest bundle. Their leading
  rows get 4 kB fragments (backlog-deadlock.md), although this exchange succeeds without them, and sooner.
- **Failed attempts:** Fragmenting 2, 4 or 8 times as many bytes of leading rows; rows still expire.
- **Test:** `test_opposing_backlogs_of_unequal_rows_arrive_within_their_lifetimes` is an expected failure.
