# A saturated link sent only bundles that were already too late

- **Found by:** the saturated case of [parallel-link-estimate.md](parallel-link-estimate.md), run without its second link. 0.3.0 has the same bug.
- **Symptom:** At 119% load, with 8 s of airtime per bundle and 30 s of slack, 30 of 149 bundles arrived. The link has the capacity for about 125.
- **Cause:** A link took the earliest expiry that was timely by the route's delays alone. Once the queue had aged, that bundle
  always had less slack than its own airtime.
- **Fix:** Under `balanced`, a link also skips a bundle that would be late by its airtime on the hop's fastest link. That plan now delivers 126.
  Bundles that expire sooner are skipped with it, but they would have expired behind it. `cgr` and `sabr` keep their standard order.
- **Comparison:** 1,995 plans, most near saturation with short lifetimes, with the two later fixes of [parallel-link-estimate.md](parallel-link-estimate.md):
  80 gained over 5% of their offered bytes, and 3 lost that much. One of those is equal over eight seeds, and one is explained there. The third
  delivers 48% against 54% over eight seeds. It has two overloaded lossy routes with no time for repairs, and its plans give the relay fewer bundles; the reason was not found.
- **Cost:** One rate per link is read for each range that a link examines. Speed was not measured.
- **Later fix:** [unusable-link-disables-late-skip.md](unusable-link-disables-late-skip.md).
- **Test:** `tests/protocol/test_saturated_links.py`.
