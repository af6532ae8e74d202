# A closed or failed faster link made late bundles seem timely

- **Found by:** an independent tester, links part: `links10-unusable-link-disables-late-skip`.
- **Symptom:** With a faster parallel link whose only contact was over or far ahead, a saturated link delivered 30 of 149 bundles instead of 126, as with 4ee862d.
  During an outage of the faster link, 3 of 25 arrived. 4ee862d delivered 23, because it detected the outage one timeout sooner
  ([link-health-ignores-segment-size.md](link-health-ignores-segment-size.md)); with longer flows, it delivered as few as 5 of 100.
- **Cause:** The [skip of late bundles](saturated-link-sends-late-bundles.md) used the highest rate of all links, even of closed, failed or forbidden ones.
- **Fix:** It uses the earliest end of transmission over the permitted links, including the wait for a contact. The two plans with a closed link deliver 126.
  Of 2,090 plans, 20 are clearly better than before and 1 is worse.
- **Failed attempt:** Ignoring a failed link while a working one is open (14506ca) delivered 18 of the 25. But skipped bundles count as no traffic, so the link was not
  tried again: 0 of 20 arrived in its next pass instead of 19, and 57 of 367 plans with a lost pass were worse (`links12-lost-pass-wastes-next-pass` and
  `links12-late-skip-delays-link-recovery`, by an independent tester). It was undone.
- **Fix of the case with an outage:** Each link [prefers the bundles that are timely on it](slow-link-reduces-saturated-delivery.md), and 18 of the 25 arrive.
  The bundles that it passes over stay queued, so they count as traffic for the failed link's pings, and both `links12` cases pass.
- **Cost:** One short list is built for each range that a link examines. Speed was not measured.
- **Not undone:** The later detection of an outage. Undoing it, before this fix, made 5 of 830 plans better and 4 worse.
- **Test:** `tests/protocol/test_saturated_links.py`.
