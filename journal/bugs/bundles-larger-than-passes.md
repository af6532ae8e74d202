# A bundle was stranded once its large passes were lost

- **Found by:** an independent tester of 3ea0a05, clients part (`clients2-fragments-sized-for-one-pass --lost`).
  A developer then showed it for flows, at relays and after plan updates.
- **Symptom:** Bundles of 900 kB waited for a route until the plan's end, beside idle passes of 480 kB.
- **Cause:** A route needed a pass that carries the whole bundle, and nothing is fragmented twice.
- **Fix:** LTP already resumes a block in the next pass. `balanced` now gives a bundle without a route
  the earliest route on which its blocks span passes. It books those links, so that it starts only
  submissions that can complete. It also does so if the only other route is through a known outage,
  since a failed relay can have planned passes until the end. `cgr` and `sabr` keep their rule, as models of other software.
- **Failed attempts:** Fragmenting for the smallest pass lost data (fragments-sized-for-one-pass.md).
  Fragmentation in custody was examined, not built: a copy that was sent into an outage may have
  arrived, so reassembly, the stores and the audit would all need overlapping fragments.
- **Cost:** One more route search per class whose bundles lose their route, and a slower one per
  submission that may span passes. Such a block reserves storage at its receiver until it ends.
  With relay-share-strands-backlog.md, on 1,015 random plans, most of them with lost large passes:
  16 deliver over 5% of their bytes more than dd7be1a, and 3 less, all because of that other fix.
  Against 8896c97, 73 deliver more and 12 less; 10 of those deliver the same as with dd7be1a or more.
  Halcyon at 22 minutes, also at twice its load, and a stress plan of 200 nodes keep their digests.
  The rule for outages improves 5 of 1,284 plans by over 5%. It worsens one, in which normal data
  later displaces a bulk submission.
- **Limit:** A backlog that exceeds its large passes takes the small ones only after the last large
  one (`clients4-sixteenth-pass-strands-files`, by an independent tester of dd7be1a, now arrives). If
  the small ones all precede it, only a client's choice of smaller fragments [helps](fragments-sized-for-one-pass.md).
- **Test:** `tests/protocol/test_spanning_routes.py`, and the last case of
  `test_files_that_miss_the_wide_passes_take_short_ones`.
