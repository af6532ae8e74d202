# `passes` printed requests that a team could not book

- **Cases:** `operations-passes-requests-cancelled-time`, `operations-request-spans-planned-pass`.
- **Found by:** an independent test of aabbd0fe, operations part.
- **Symptom:** After `cancel` had stated an antenna's failure, `passes` requested that antenna. A view
  period around another orbiter's pass was printed as one row; booking it lost all of that orbiter's data.
- **Cause:** Candidates lost only the time that was still planned. The printed start and end were
  the extremes of the parts that had an antenna.
- **Fix:** Candidates and the remedies of `tune` and `report` avoid every cancelled period, also on
  matching links that the plan lacks. A candidate is divided where time is removed. An antenna
  conflict removes the same times of the plan's file from both directions. Booking the printed periods of 200 random
  plans also showed that the longest candidate could count as a permanent link, which separated its directions.
- **Failed attempts:** None. Dividing alone was rejected on paper: in transmit times, the directions'
  gaps differ by a light time, so the first part's downlink would still take the planned pass's antenna.
- **Cost:** Beside another pass, one direction gives up one light time, unless the plan's times hold
  at the node with the antenna.
- **Test:** `tests/tuner/test_candidate_periods.py`.
