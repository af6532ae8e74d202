# Open: `watch` and a live `explain` can state what is not so

Found by an independent test of aabbd0fe, clients part. No fix has been attempted.

## `clients-watch-reserved-no-route`

- **Symptom:** Products that wait for their reserved route are shown as "no route", with deadlines at risk, although they arrive hours
  early.
- **Cause:** `ClassForwarder._bind_reserved` keeps them in a list with `STATE_NO_ROUTE`, which `StoredTotals._check_deadlines` always counts
  as a risk.
- **Expected failure:** `test_products_that_wait_for_their_reserved_route_are_not_at_risk` in `tests/watch/test_open_view_bugs.py`.

## `clients-live-explain-projects-refused`

- **Symptom:** While a source is down, `explain` projects an arrival for a submission that was due in the downtime, and so is refused.
- **Cause:** `_forecast_submission` invents records for every submission that the store lacks. A source records these refusals only at its
  restart.
- **Expected failure:** `test_explain_projects_no_arrival_for_a_submission_to_a_crashed_source` in `tests/watch/test_open_view_bugs.py`.
