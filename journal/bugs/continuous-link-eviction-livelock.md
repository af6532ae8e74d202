# Two opposing files livelock in small relays on continuous links

- **Status:** The first cause is fixed, by B below, at no measured cost. The second is open.
- **Found by:** an independent tester of 3391a60, storage part (`storage14-continuous-link-eviction-livelock`).
- **Symptom:** On a fault-free chain with relays of 5 kB and endpoints of 50 kB, opposing files of 42,741 and 10,000 B do not arrive in 55 h. The audit passes.
  0.3.0 delivers them, but stalls in similar plans. Of 206 random such plans, 29 deliver neither file in 8.3 h.
- **Causes:**
  1. In that plan, a relay holds one fragment of the claimed file, and has no space for a second even if it evicts all else. It evicts an opposing fragment
     nevertheless, and accepts it again seconds later, every 76 s. Its neighbor takes that for progress, and so claims no storage at the destination.
  2. In two other traced plans, a relay claims storage at a full source, which must evict a fragment to that relay. To make space, the relay evicts the very fragment
     for which it claimed. Its claim ends, so the source sends nothing, and the fragment returns.
- **Attempts,** on 200 such plans, of which 34 deliver nothing, and on 300 [other chains](opposing-files-deliver-less.md). Each leaves most stalls,
  and none improves the other chains. Only B, which made no plan worse, is in the code.

  | Change | First plan | Better, worse of the 200 | Better, worse of the 300 |
  |---|---|---|---|
  | A: [Keep the grant's storage](evicted-fragment-returns.md) during the claimant's contacts too. | Delivered | 4, 0 of the first 90 | Not run |
  | B: Evict nothing if the claimant's next bundle cannot fit beside those that the claim may not evict. It passes 2,000 `--distant` seeds. | Delivered | 2, 0 | 0, 0 |
  | A and B | Delivered | 5, 0 | 0, 1 (123 to 84 kB) |
  | A and B, and the source evicts although the claim has ended. | Not run | None of 3 remaining stalls ends | Not run |
  | A and B, and the relay keeps its claim until the source has evicted. | Not run | None of 16 remaining stalls ends | Not run |

- **Tests:** `test_opposing_files_pass_two_small_relays_on_continuous_links` and `test_file_passes_the_fragment_that_a_full_source_cannot_store` (an expected failure).
