# One truncated burst was measured as 7% segment loss

- **Found by:** `verification.stated_answers confidence`, seed 203.
- **Symptom:** `--from-run` gave a link without loss a loss rate, because an outage had cut the last ten segments of one burst.
- **Cause:** With little traffic, that burst dominated the rate against which it was tested.
- **Fix:** A burst that lacks only a head or tail of at least six segments does not count toward that rate.
- **Test:** `test_one_truncated_burst_is_no_segment_loss` in `tests/tuner/test_sample_conditions.py`.
