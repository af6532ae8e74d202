# The model of ION's search had no margin

- **Found by:** a tester of 0634659.
- **Symptom:** `tune --target ion` exited with 0, and ION usually delivered 23 or 24 of 25.
- **Cause:** ION fills a slow contact up to the end of the route's next contact. Its projection
  has whole seconds, no waits and no closure of another node, so the last bundles of such a queue
  are lost. The model had one timing, with a pass that starts after 1 s instead of the measured 2 to
  3 s. It moved one more bundle in each earlier pass than ION did, and its queue just fitted.
- **Regression:** The closures of 0634659 take about 25 kB from the relay's earlier passes, so 81 kB
  instead of 56 kB were left for a contact in which 75 kB arrive in time. At speed 2, the export of
  dd7be1a delivered 25 twice; the new one delivered 25 without closures (with bundles of 2.5 and
  8 kB), and 22 to 24 with them. At speed 5 on a loaded machine, dd7be1a's delivered 21 to 23.
- **Fix:** Both routing models run with five timings, and a miss in any exits with 3. The ION model
  also rounds as ION does, and discards its routes at a closure.
- **Failed attempts:** Ending the next contact 7 s earlier in the relay's own plan delivered 25, 24
  and 25. Smaller bundles, which have shorter closures, delivered 22 and 24. Removing the closures
  would restore the losses that they prevent. With waits of at most 3 s per pass and block together,
  the plan passed with three fewer submissions, and ION lost one in one of two runs.
- **Cost:** Status 3 for some plans within seconds of their capacity that ION would deliver. The
  models take five times as long.
- **Limit:** The timings are a sample, not a bound. Of 14 random plans at the limit of status 0, ION
  delivered everything on 12 at speed 5. On two it lost data while its machine lagged by 3 and 7 s
  of plan time; those plans delivered everything in two more runs each.
- **Second attempt (K49):** 118 random plans with two relays got the most traffic that passed the five
  timings. All 12 combinations of whole seconds showed a miss in 16, the 35 of half seconds in 19, and
  40 random timings in 15. The models now run the 12, which takes 2.4 times as long; 35 would take 70 s
  for a Halcyon week. Three plans still pass them and miss with a half second, so K49 stays open. No
  set of timings is a bound: delivery is not monotonic in a wait, and a machine can lag by any time
  (`tests/tuner/test_model_timings.py`).
- **Test:** `test_queue_that_ends_with_the_next_hops_last_pass_fails`.
