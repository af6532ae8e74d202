# Stale credit blocks a reserved pass (open)

- **Found by:** varying the plan of [a regression](reservations-replace-feasible-quotas.md).
- **Symptom:** With ten bulk submissions of 200 kB, that plan has too few for quotas, and gets reservations. An outage of
  200 s leaves 9 of 18 delivered, as at dd7be1a and in 0.3.0. Without it, all arrive. No bundle is lost.
- **Cause:** Reservations defer bundles until the relay is planned to have drained, without checking that it can advertise
  that in time. The delayed traffic fills the relay, which advertises no space. Its next return contact follows the last
  pass, so the source leaves that pass idle. In a trial that discarded the credit after the drain, all 18 arrived.
- **Fix:** None was attempted. A sender could discard an advertisement that precedes a due reservation's release time.
- **Test:** `test_short_outage_strands_no_bulk_bundle_behind_a_small_relay[10]`, expected to fail.
