# Quotas cost a plan that just fits about 1%

- **Found by:** the tests of [overloaded quotas](overloaded-quotas.md).
- **Symptom:** Two sources share a relay of 3.05 MB. 516 of 520 bundles arrive, and all do without quotas.
- **Cause:** The minimum-cost flow counts a bundle as its payload and 90 B, whereas a store charges 256 B. It plans 292 bundles for a relay that admits 288.
  The other four are declined, after their source's pass to a larger relay has ended.
- **Failed attempt:** Reducing the flow's storage by that ratio, averaged over the submissions. All 520 arrive. Of 1,000 random plans with small relays,
  three gain over 5 points, and two lose 6 and 17.
- **Fix:** With [one planning rule](../one-planner.md), this plan gets reservations, and all 520 arrive. `routing.planner=quotas` delivers 516, and `none` 510.
- **Test:** `test_quotas_deliver_no_less_than_routing_without_them[260]`.
