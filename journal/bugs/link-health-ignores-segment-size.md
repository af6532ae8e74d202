# One lost large checkpoint marked a parallel link as failed

- **Found by:** the search for twins of [loss-ignores-segment-size.md](loss-ignores-segment-size.md).
- **Symptom:** With segments of 65 kB and a planned loss of 0.04%, each lost checkpoint was resent on a parallel link of 300 bit/s,
  and its bundle expired: 97 of 100 arrived.
- **Cause:** `LinkHealth` took the contact's loss rate, which is per 1,400 B, for that of the checkpoint, which was 1.8%. The planned loss then
  seemed not to explain a single timeout.
- **Fix:** A timeout counts with `HopParameters.compute_segment_loss` of the request's own size. Segments of up to 1,400 B are unaffected.
- **Cost:** A real failure of a lossy link with large segments takes more timeouts to detect.
- **Test:** `test_planned_loss_of_a_large_checkpoint_is_no_link_failure` in `tests/protocol/test_large_segment_loss.py`.
