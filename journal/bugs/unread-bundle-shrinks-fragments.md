# An unread bundle at a source made its files undeliverable

- **Found by:** an independent tester of dd7be1a, clients part (`clients4-unread-bundle-shrinks-fragments`).
- **Symptom:** Beside 30 MB that waited in the source's own mailbox, 87 of 150 files arrived.
- **Cause:** All stored bytes counted against the large pass. Each file was then compared alone with
  the small passes, so all got fragments of 512 B, with 50% of storage overhead.
- **Fix:** Bundles for the source itself do not count. Fragments shrink only while the small passes can
  carry the whole excess, so their total is bounded even if the stored bytes take other routes.
- **Failed attempts:** None.
- **Cost:** A file behind a greater excess uses the small passes only once the large ones have
  ended (bundles-larger-than-passes.md).
- **Test:** `test_size_is_kept_if_the_short_passes_cannot_carry_the_excess_of_the_stored_bytes`.
