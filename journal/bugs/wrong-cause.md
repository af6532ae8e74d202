# `report` blamed a relay or an outage for more than it cost

- **Cases:** the last row of `pages-wrong-figures`.
- **Found by:** a second replay (journal/reports.md), and an independent test of 8896c97, pages
  part.
- **Symptom:** An outage that removed 105 MB was blamed for 181 MB. "Relay overflow" was named for
  bundles that an unlimited relay does not deliver.
- **Cause:** Each bundle that met a full relay or an outage was attributed to it, whatever volume
  the contacts had.
- **Fix:** An outage explains unsent bundles on a saturated hop only up to the volume that it
  removed. A full relay explains an accepted bundle only if the hops to and from it left volume
  unused for that bundle and the older ones. The rules were chosen on 80 random networks of two
  sources and one small relay. On 80 others, with 2,722 undelivered bundles, an overflow was named
  for 176 that an unlimited relay does not deliver, and for 989 before. Another cause was named for
  252 that only an unlimited relay delivers, and for 28 before.
- **Failed attempts:** Weaker forms of the rule (one hop only, or without the older bundles) left
  411 to 584 disagreements on the first 80 networks, against 354, and 795 before. None reached 0.
- **Two causes:** A full relay was still blamed if its downlink lost every segment, or if either end
  of that was down. Loss and downtime now reduce the unused volume, and are named first. The evidence
  names the full relay as a second cause. [Random networks](cause-exceeds-its-volume.md) measure that.
- **Cost:** More route searches per diagnosis. A cause remains a diagnosis: a larger relay changes
  which bundles arrive, so only the replays under "What to change" prove an effect.
- **Test:** `test_short_contact_is_blamed_for_no_more_than_its_outage_removed`,
  `test_overflow_is_blamed_for_what_a_larger_relay_recovers`.
