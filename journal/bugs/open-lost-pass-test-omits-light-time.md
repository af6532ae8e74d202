# Open: `passes` releases a needed spare in a plan with `time_reference`

- **Found by:** an independent test, answers part.
- **Symptom:** After the release, one lost pass makes a product late. The full plan tolerates that loss.
- **Cause:** `ReleaseSearch._list_lost_passes` applies the transmit period of one direction to both. If the uplink ranks first,
  the first light time of the downlink stays up and delivers the product.
- **Expected failure:** `test_only_spare_pass_is_not_released` in `tests/tuner/test_advice_limits.py`.
