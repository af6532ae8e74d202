# Open: planners and product selection lose bytes on some nearly full plans

- **Found by:** [the differential test](../delivery-before-deadlines.md#new-seeds), seeds 10,000 to 11,999. It continues K63, K64, K65 and K67.
- **Symptom:** On 112 plans, the default delivers over 1% less than 0.4.0 or a configuration without one of its optimizations; at worst 40% of the bytes instead of 58%.
  Five can deliver every byte, as 0.4.0 shows, and deliver 92% to 97%: 10451, 11035, 11096, 11204 and 11771. Another planner completes each, 11771 with deadlines and selection off.
- **Traces:** Each row names the change that removes the loss. Only the causes below were read from ledgers.

  | Change | Plans | Seeds |
  |---|---|---|
  | None: four variants do not repeat the loss | 30 | 10034, 10047, 10051, 10112, 10271, 10354, 10393, 10495, 10498, 10638, 10849, 11017, 11056, 11106, 11426, 11444, 11456, 11480, 11528, 11535, 11578, 11674, 11675, 11755, 11809, 11838, 11856, 11867, 11868, 11943 |
  | `routing.planner=none` | 24 | 10178, 10179, 10197, 10451, 10462, 10553, 10596, 10710, 10728, 10888, 10996, 10999, 11009, 11079, 11096, 11204, 11283, 11460, 11511, 11589, 11611, 11646, 11843, 11940 |
  | `routing.planner=quotas` | 8 | 10021, 10423, 10870, 11035, 11313, 11672, 11831, 11897 |
  | No product selection | 23 | 10109, 10119, 10212, 10288, 10376, 10515, 10651, 10739, 10885, 11050, 11076, 11183, 11310, 11352, 11407, 11477, 11479, 11486, 11495, 11653, 11668, 11694, 11889 |
  | No deadlines | 4 | 10978, 11105, 11437, 11607 |
  | No derived sizes or block growth | 3 | 10036, 10152, 11829 |
  | None of those three | 2 | 10473, 11119 |
  | The detour around small contacts of 0.4.0 | 7 | 10037, 10210, 11212, 11387, 11654, 11772, 11818 |
  | No urgent copies, or no rank for repairs | 2 | 11510, 11895 |
  | Another planner, and several of these | 4 | 10177, 11038, 11771, 11806 |
  | **Not traced** | 5 | 10352, 10892, 11193, 11375, 11487 |

- **Causes:**
  - An overloaded relay prefers the product of which it has the least, as if the rest had been delivered. The rest may still be upstream, and arrive too late (10212).
  - A source can exceed its quotas. In seed 2 it sends 382 MB to a relay with quotas of 268 MB.
  - The quotas' discount of a lossy track's last round trip costs seed 10451 seven bundles.
- **Why it stays:** Each of these rules gains more plans than it loses, or about as many; [the attempts](../delivery-before-deadlines.md) have the counts. Only a replay could choose per plan.
- **Expected failures:** Seeds 10212 and 11096 in `tests/verification/test_differential.py`.
