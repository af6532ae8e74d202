# Fragment overhead took storage that a backlog or alarms needed

- **Found by:** an independent tester, routing part (`routing6-resumed-backlog-exceeds-storage`,
  `routing6-backlog-that-fits-is-refused`, `routing6-fragment-overhead-refuses-alarms`).
- **Symptom:** A backlog of 970 kB and eight rows of 1 kB at a 1 MB node was refused. If 0.3.0 had started that run,
  it exceeded the budget after `resume`. A source of 1 MB with a file of 977 kB refused every alarm.
- **Cause:** Two unreleased rules spend an endpoint's last free storage on smaller fragments: that of
  nearly-full-source-deadlock.md, and the one that comes close to a route's fragment size. They ignored the other rows
  of a backlog, applied to plans that an earlier release had checked, and the first applied where no neighbor can be full.
- **Test:** `tests/protocol/test_fragment_overhead.py`.
