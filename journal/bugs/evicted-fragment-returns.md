# An evicted fragment returned before the claimant's next pass, forever

- **Found by:** an independent tester of a35685f, clients part (`clients13-relay-sized-fragment-livelock`).
- **Symptom:** A file whose fragments filled a relay never arrived, and an opposing flow of 1% of a store stopped too.
- **Cause:** The relay evicted the fragment for the flow's claim, but accepted it again within seconds. A grant kept no storage
  from other neighbors' bundles in transit.
- **Fix:** Between the claimant's contacts, those must leave space for its next bundle, unless they take precedence.
- **Failed attempt:** Keeping that space during its contacts too. Of 200 random chains with nearly full destinations, 4 delivered more
  and 4 less, two of them by over 75 kB. With the fix, 2 deliver more and none less. Two of those 4 thus still deliver nothing.
- **Cost:** The relay declines such bundles, which their sender offers again.
- **Test:** `test_fragments_that_fill_a_relay_pass_an_opposing_flow`.
