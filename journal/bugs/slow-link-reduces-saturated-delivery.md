# An additional slow link halves the delivery of a saturated fast one (open)

- **Found by:** an independent tester, links part: `links10-slow-link-reduces-saturated-delivery`. It is no regression: 4ee862d delivers 328.
- **Symptom:** With 30 kB bundles and 20 s of slack at 140% of a 1 Mbit/s link, 2,822 of 4,000 arrive. With an additional link of 64 kbit/s, 1,289 do.
- **Cause (read, not traced):** A bundle is skipped only if it is late on every link, so the slow link starts blocks that are late on it. The fast link then takes
  over their rest, although they can no longer arrive.
- **Attempts:** None for this case. Those for its milder form are in [parallel-link-estimate.md](parallel-link-estimate.md).
- **Test:** `test_slow_link_does_not_lower_the_delivery_of_a_saturated_one` in `tests/protocol/test_saturated_links.py`, an expected failure.
