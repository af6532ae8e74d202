# Repetitions of expedited blocks displaced first transmissions

- **Found by:** an independent tester of 8b85335, protocol part. Cases:
  `protocol2-expedited-repetitions-starve-normal`.
- **Symptom:** On a one-way link with 0.01% loss, half of the normal bundles were not delivered. 0.3.0
  delivered all but one.
- **Cause:** The repetitions of [one-way-loss](one-way-loss.md) kept an expedited block's priority.
- **Fix:** All repetitions take only idle airtime.
- **Cost:** On a saturated one-way link, an expedited block is not repaired, as in 0.3.0.
- **Test:** `test_expedited_repetitions_displace_no_first_transmission`.
