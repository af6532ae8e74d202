# A gap or a cancellation turned a ground link into passes, and hid its station

- **Cases:** `operations-tolerate-skips-station`, `answers-maintenance-gap-loses-ground-link`,
  `operations-passes-after-site-cancel`.
- **Found by:** an independent test of aabbd0fe, operations and answers parts.
- **Symptom:** With a gap of 10 minutes in a ground link, `tune --tolerate station` skipped the
  essential station and exited with 0, and `lost = "2%"` removed days of the link. After an option
  had cancelled a station's links for a day, `passes` found no free antenna there.
- **Cause:** Eleven places decided what is permanent: by one pass's duration, by a link's sum, or by
  the sum that a cancellation had left. There were two definitions of a station.
- **Fix:** `scenario/link_roles.py` decides all three. A plan records its ground links in
  `wired_link_keys` if an update, a change or `start` leaves its contacts with others. The verdict
  of `--tolerate` names the stations, and a loss whose replay failed is "NOT tested".
- **Failed attempts:** None. Calling every link permanent that is up 90% of the time was rejected:
  it would exempt daily deep-space passes of 23 hours from the error model.
- **Cost:** Samples of a plan with such a gap have other digests. `replay.json` has one more optional key.
- **Test:** `tests/scenario/test_link_roles.py`, `tests/tuner/test_tolerated_losses.py`,
  `tests/tuner/test_candidate_periods.py`.
