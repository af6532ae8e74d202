# Stale credit left the last pass idle

- **Found by:** varying the plan of [a regression](reservations-replace-feasible-quotas.md).
- **Symptom:** An outage of 200 s left 9 of 18 submissions delivered, as in 0.3.0. Without it, all arrived.
- **Cause:** The delayed traffic filled a relay, which advertised no space. It then drained, but its next return contact followed the source's last
  pass. Credit ended only if no signal could arrive at all, and not if it would arrive too late. Reservations are not needed for this.
- **Fix:** A sender also discards the credit if no signal can arrive during the pass, no waiting bundle has a timely route after it or a detour, and the
  relay has had a contact toward their destination since its advertisement.
- **Failed attempts,** on 600 random plans with small relays and separate return passes:

  | Rule | Better | Worse |
  |---|---|---|
  | Discard whenever the next signal is too late for this hop, even without a drain | 98 | 16, by up to 17 points |
  | Count any contact of the relay as a drain | 72 | 8 |
  | The fix, but with the credit of an empty store instead of none | 65 | 4 |
  | The fix | 62 | 5 |

- **Cost:** Those five lose 1 to 8 points. In two, the pass competes with another source for the relay. In one, an expedited bundle now takes
  the pass, and is not repaired in time. In one, more early deliveries change later evictions. The one that loses 1 point was not traced. Of 500 plans with lost passes,
  28 gain over 5 points, and none loses.
- **Test:** `test_last_timely_pass_to_a_drained_relay_is_used_before_its_next_signal`, and
  `test_short_outage_strands_no_bulk_bundle_behind_a_small_relay[10]`.
