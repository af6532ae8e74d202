# Reservations lose a submission of a flow that just fits one link (open)

- **Found by:** the reduction of [fragments of incomplete products](fragments-of-incomplete-products.md).
- **Symptom:** Ten files of 1 MB, one every 80 s with a lifetime of 300 s, cross one loss-free link that carries one in 101 s. Nine arrive.
  With `routing.planner=none` or `quotas`, all do, the last with 7 s to spare.
- **Cause:** The plan gets reservations although the order of submission fits. The sixth file then precedes the fifth, and the ninth the eighth, which expires.
  Why the reservations have that order was not traced.
- **Test:** `test_flow_that_just_fits_its_link_is_delivered[auto]`, an expected failure.
