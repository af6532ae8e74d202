# Opposing files deadlocked if a link ended in the first half of the remaining plan

- **Found by:** an independent tester of a35685f, clients part (`clients13-early-link-end-disables-eviction`). Not in 0.3.0.
- **Symptom:** Neither of two files moved in 62 h of contact.
- **Cause:** A relay [evicted nothing](eviction-stalls.md) to a neighbor whose link ended long before the claimant's, even if it had no other.
- **Fix:** If no other neighbor may take a bundle, any that can still answer after an eviction's three round trips is a target.
- **Failed attempt:** Using any such link as the last resort stranded a file at a neighbor whose link then ended (`--distant` seed 1301266).
  Only a link for which bundles already wait counts now.
- **Cost:** Such an eviction can leave bundles behind a link that then ends.
- **Comparison,** together with [evicted-fragment-returns.md](evicted-fragment-returns.md): of 300 random chains with small stores, opposing
  traffic and links that end early, 5 deliver more than in a35685f and none less. Against 8896c97, 36 deliver more and 31 less; a35685f
  delivers no more in those 31. Without the rule on early links, the 17 worst stay the same. In a longer plan, three that were
  tried deliver their files, so eviction is slower there than in 8896c97. The digests of 563 other congested, relay and failure plans are unchanged.
- **Test:** `test_eviction_uses_a_link_that_ends_early_if_there_is_no_other`.
