# Estimates took the loss rate per 1,400 B as that of a larger segment

- **Found by:** an independent tester, links part: `links6-repetitions-ignore-segment-size`.
- **Symptom:** On an idle one-way link with 1% loss and 50 kB segments, 118 to 128 of 200 bundles arrived.
- **Cause:** Such a segment is lost with a probability of 30%, but repetitions were counted for 1%. So were the size of an
  unrepairable block, the fallback of a route, the derived retries and timeouts, the storage forecast and the exported window.
- **Fix:** They scale the loss rate to segments of over 1,400 B. Blocks take turns for their repetitions.
- **Failed attempt:** Scaling alone made 10 of 237 plans worse (at worst 2 of 25 against 10). On a loaded link, the oldest
  blocks took all idle airtime for their repetitions.
- **Comparison:** Random plans whose delivery differs from the preceding code by over 5% of their bytes.

  | 300 plans each | Better | Worse |
  |---|---|---|
  | One-way, segments of 4 to 65 kB | 32 | 0 |
  | One-way, default segments | 8 | 0 |
  | A lossy route and a later one, large segments | 1 | 0 |

- **Parallel links:** 82e7eda scales the loss for the choice of a link ([parallel-link-estimate.md](parallel-link-estimate.md)).
  That made 15 of 370 plans with large segments better, and 6 worse (at worst 14 bundles against 62), which were not traced.
- **Reservations** of `balanced` scale the loss to the segments of their submission. Some submissions then no longer fit with the usual margins.
  A last fallback with a smaller margin, or with the unscaled loss, only made other plans worse.
- **Routes** of `balanced` scale the loss by the class's bundle size, for bookings and capacities only. Scaling the windows' rates [stranded small bundles](scaled-rates-strand-small-bundles.md).
  Of 400 plans with large segments, 267 deliver every byte instead of 262, together with [concurrent changes](../repair-order.md).
- **Still open:** The capacities of the quotas.
- **Cost:** More repetitions, and smaller unrepairable blocks, with large segments. Digests of lossy one-way runs change.
- **Test:** `tests/protocol/test_large_segment_loss.py`, and `test_repetitions_cover_the_higher_loss_of_large_segments` in
  `tests/protocol/test_one_way_links.py`.
