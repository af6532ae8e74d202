# Reservations replaced feasible quotas, and a short outage then stranded bulk data

- **Found by:** a test of the fix of [overloaded quotas](overloaded-quotas.md) (`links6-short-outage-strands-bulk`).
- **Symptom:** After an outage of 200 s before a small relay, 39 of 208 bundles arrived. dd7be1a and 0.3.0 deliver all.
- **Cause:** cbba272 replaced the flow's quotas of under 500 submissions whenever the flow filled a store, although
  they are infeasible only if its unconfirmed copies overfill one. This plan got reservations, which deferred 154
  bundles to the last pass, where they met [stale credit](stale-credit-blocks-reserved-pass.md).
- **Fix:** Under 500 submissions of [one source](several-sources-without-quotas.md), the quotas are replaced only if a store is overfilled.
- **Cost:** Plans whose byte share differs from dd7be1a's by over 2 points:

  | Random plans | Before: worse, better | After: worse, better |
  |---|---|---|
  | 283 with one source, small relays and outages | 9, 12 | 4, 8 |
  | 940 of that kind, including those | not run | 13, 22 |
  | 260 with up to three sources | 1, 10 | 1, 10 |

  Four of the 283 lose what reservations had gained. The 14 plans that are worse have the same quotas and reservations
  as at dd7be1a. Four were bisected: three lose 8 to 18 points since 3da46d4, and one 19 since c360a59.
- **Test:** `test_short_outage_strands_no_bulk_bundle_behind_a_small_relay[200]`.
