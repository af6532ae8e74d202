# A closed or failed faster link made late bundles seem timely

- **Found by:** an independent tester, links part: `links10-unusable-link-disables-late-skip`.
- **Symptom:** With a faster parallel link whose only contact was over or far ahead, a saturated link delivered 30 of 149 bundles instead of 126, as with 4ee862d.
  During an outage of the faster link, 3 of 25 arrived. 4ee862d delivered 23, because it detected the outage one timeout sooner
  ([link-health-ignores-segment-size.md](link-health-ignores-segment-size.md)); with longer flows, it delivered as few as 5 of 100.
- **Cause:** The [skip of late bundles](saturated-link-sends-late-bundles.md) used the highest rate of all links, even of closed, failed or forbidden ones.
- **Fix:** It uses the earliest end of transmission over the permitted links, including the wait for a contact. A failed link does not count while a working one is open.
  The three cases deliver 126, 126 and 18.
- **Comparison:** Of 1,337 plans, most with parallel links, 37 are clearly better than before and 2 worse. Each of those loses one of 10 bundles around an outage; they were not traced. No audit failed.
- **Cost:** While only the failed link could deliver a queue's bundles in time, the queue is replanned every second, and bulk waits if they are expedited.
  For each bundle, that lasts less than its airtime on the working link. Two short lists are built for each range that a link examines. Speed was not measured.
- **Not undone:** The later detection of an outage still costs 3 to 5 of 25 bundles in 3 of 508 plans. Undoing it, before this fix, made 5 of 830 plans better and 4 worse.
- **Test:** `tests/protocol/test_saturated_links.py`.
