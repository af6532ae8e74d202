# Evictions that never started or never ended

- **Cases:** `protocol-eviction-never-starts`, `protocol-duplicate-checks-block-eviction` (K2).
- **Found by:** an independent test of 8896c97, protocol part; the last two by the fault simulation.
- **Symptom:** Opposing submissions stayed in custody for the whole plan, on idle links.

| Cause | Fix | Test |
|---|---|---|
| A node under half full reported distance 0 whenever the request named one fragment, although it declined each for lack of space to reassemble. | It remembers that it has declined the neighbor's latest fragment. | `test_node_that_is_under_half_full_grants_a_claim_for_a_reassembly` |
| Duplicate checks started every 15 minutes and counted as in flight for a round trip of 44, so no credit remained for the eviction. | They take no credit, and start after three planned round trips. | `test_duplicate_checks_leave_the_credit_for_an_eviction` |
| With fixed timers below the round trip, a fragment evicted from its destination returned to its assembly before each signal, which was then ignored. | A late signal withdraws it from an incomplete assembly and releases it. | Congested seed 634 |
| Bundles were evicted to a neighbor whose link ended before they could return. | A neighbor takes them only if it can still answer halfway to the claimant's last contact, or [as the last resort](early-link-end-disables-eviction.md). | `test_bundles_are_not_evicted_to_a_neighbor_whose_link_ends` |

- **Cost:** A duplicate that a crash leaves in the headroom is removed later on a long link. Eviction
  remains tested, not proved, and moves about one bundle per round trip.
