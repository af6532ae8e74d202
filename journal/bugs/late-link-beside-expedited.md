# Normal bundles expired on a distant link while the near one sent an expedited block

- **Found by:** an independent tester of 935ed11, protocol part. Cases:
  `protocol3-normal-takes-late-link-beside-expedited`.
- **Symptom:** Bundles with a lifetime of 140 s took a link with 400 s of delay instead of waiting 4 s for one
  with 1 s. 0.3.0 delivered them.
- **Cause:** Since [parallel-link-idle-for-normal](parallel-link-idle-for-normal.md), an idle link opens a
  normal block without comparing its arrival with the wait for the busy link.
- **Fix:** A link opens no block whose first bundle would expire within its delay, if that bundle can be timely
  behind the expedited burst of a parallel link.
- **Cost:** The bundles behind it wait too.
- **Later:** Airtime and loss were not compared: with 5% loss on the slower link, 11 of 20 MB arrived, and 20
  with 0.3.0. [One estimate](parallel-link-estimate.md) replaced this rule.
- **Test:** `test_normal_bundle_waits_for_the_link_with_the_earliest_arrival`,
  `test_normal_bundle_without_time_for_a_repair_waits_for_the_lossless_link`.
