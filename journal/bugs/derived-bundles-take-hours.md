# A derived bundle took hours of airtime

- **Found by:** an independent test of aabbd0fe, protocol part: `protocol-derived-bundle-uses-one-link` and `protocol-restart-discards-derived-bundle`. Regressions from 0.4.0.
- **Symptom:** Products that needed two simultaneous links were single bundles, had no timely route, and expired unsent. On a continuous link, a restart every
  8 h discarded each bundle of 8.8 h, so none arrived.
- **Cause:** The slowest hop's airtime counted as free, also in a flow's slack, and a pass of 30 days permitted any size.
- **Fix:** A bundle above 1 MB takes at most a minute at the lowest rate of any link that its flow could use. That also bounds what a cancelled
  block discards. The slack is net of the largest submission's airtime, and a flow without slack keeps 1 MB. The first limit alone would not do: at
  100 Mbit/s, a product of 100 MB with a lifetime of 6.5 s needs two links.
- **Cost:** See [delivery before deadlines](../delivery-before-deadlines.md#derived-sizes).
- **Test:** `test_product_that_is_late_on_one_link_takes_two` and `test_restarts_discard_little_of_a_product` in `tests/protocol/test_delivery_precedence.py`.
