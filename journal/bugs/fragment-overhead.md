# Fragment overhead took storage that a backlog or alarms needed (partly open)

- **Found by:** an independent tester, routing part (`routing6-resumed-backlog-exceeds-storage`,
  `routing6-backlog-that-fits-is-refused`, `routing6-fragment-overhead-refuses-alarms`).
- **Symptom:** A backlog of 970 kB and eight rows of 1 kB at a 1 MB node was refused. If 0.3.0 had started that run,
  it exceeded the budget after `resume`. A source of 1 MB with a file of 977 kB refused every alarm.
- **Cause:** Two unreleased rules spend an endpoint's last free storage on smaller fragments: that of
  nearly-full-source-deadlock.md, and the one that comes close to a route's fragment size. They ignored the other rows
  of a backlog, applied to plans that an earlier release had checked, and the first applied where no neighbor can be full.
- **Fix:** `Plan.fragment_count_limits`, which a run saves, limits both rules. It is 1 in a plan of an earlier
  release, which therefore keeps its fragments. For the sources of a backlog that would be refused, it is doubled from 1
  while the checks pass. The first rule needs a neighbor with limited storage.
  The fragments of a backlog's leading rows were already saved, but ignored rows that are at their destination; they now count.
- **Failed attempt:** Turning both rules off for such sources. Six of 300 random plans with a nearly full source then
  deadlocked that dd7be1a drained.
- **Comparison:** Of those 300, 70 deliver more than before the fix (or are no longer refused), and none fewer. Against dd7be1a, 13 deliver
  more and 5 fewer; against 0.3.0, 36 and 6. Each of the worse ones has a file and alarms at a source with a limited neighbor, and delivers
  one to three fewer. The 292 plans that 0.3.0 saved keep their charges and their deliveries.
- **Open:** With a limited neighbor, the overhead can still take the storage that alarms need, and they are refused.
  The source cannot know whether clients will fill that neighbor, and fewer fragments risk a deadlock of accepted data.
- **Failed attempt:** Spending at most half of the free storage on the overhead. The test passes. Of 500 random plans with a nearly full source, nine deliver more
  submissions and four fewer; two of those lose 13 and 21% of their bytes.
- **Cost:** A resumed run of an earlier release gets neither rule. A plan whose backlog needs the limit is checked once per doubling.
- **Test:** `tests/protocol/test_fragment_overhead.py`;
  `test_source_with_an_empty_limited_neighbor_keeps_its_free_storage_for_alarms` is an expected failure.
