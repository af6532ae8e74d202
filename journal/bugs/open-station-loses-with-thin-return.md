# Open: a small station with thin return links receives less than in 0.6.0

- **Found by:** an independent test of the protocol under overload, in random plans of one station.
- **Symptom:** Four to six orbiters overload a station with bulk and expedited flows, over links with 300 or 600 s of delay, 0.1% loss and a return rate of 240 bit/s.
  Two such plans deliver 12% and 13% fewer bytes than 0.6.0 in the mean of six run seeds, and less on 11 of the 12 runs. The test's shorter plan delivers 713 MB instead of 983 MB in three runs.
  With eight orbiters at 60 s and a 1.6 MB station, a third plan delivers 12% to 19% less on each of four run seeds, and misses up to two of 41 expedited bundles, of which 0.6.0 misses none.
- **Cause:** Not proved. Since [an expedited reserve no longer puts credit in force](expedited-reserve-keeps-credit.md), the orbiters send without credit while most bytes need no repair.
  The station then refuses blocks, and the refusals probably queue on the return link.
- **Expected failure:** `test_station_with_thin_return_links_receives_as_much_as_with_credit` in `tests/protocol/test_congested_delivery.py`.
