# One lost large checkpoint marked a parallel link as failed

- **Found by:** the search for twins of [loss-ignores-segment-size.md](loss-ignores-segment-size.md).
- **Symptom:** With segments of 65 kB and a planned loss of 0.04%, each lost checkpoint was resent on a parallel link of 300 bit/s,
  and its bundle expired: 97 of 100 arrived.
- **Cause:** `LinkHealth` took the contact's loss rate, which is per 1,400 B, for that of the checkpoint, which was 1.8%. The planned loss then
  seemed not to explain a single timeout.
- **Fix:** A single timeout is no failure if `HopParameters.compute_segment_loss` of the request's own size explains it. Later timeouts count at the contact's
  rate, as before. Segments of up to 1,400 B are unaffected.
- **Failed attempt:** d81c99d scaled every timeout. At 1% loss, an outage then took 8 timeouts to detect instead of 2. 6 of 239 plans with an outage delivered less and
  none more; one delivered 19 of 25 against 23 (`changes9-failed-link-detected-later`, by an independent tester).
- **Cost:** With large segments and a planned loss of at most 0.05%, an outage takes two timeouts to detect instead of one. At higher rates, two lost
  checkpoints in a row can still mark a working link as failed until its next ping is answered.
- **Test:** `test_planned_loss_of_a_large_checkpoint_is_no_link_failure` and `test_outage_of_a_lossy_link_with_large_segments_is_detected_early` in
  `tests/protocol/test_large_segment_loss.py`.
