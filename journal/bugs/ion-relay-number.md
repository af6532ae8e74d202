# ION forwarded nothing to a relay with a number from 2^32

- **Found by:** an independent tester of the fixes after dd7be1a, answers part
  (`answers5-ion-relay-number-above-32-bits`).
- **Symptom:** `tune --target ion` exited with 0, and ION 4.2.0 delivered 0 of 10.
- **Cause:** Only destinations were checked. The export names a plan `ipn:5000000000.0`, and `ipnfw`
  looks it up as `ipn:1.705032704.0`, so the limit applies to every next hop.
- **Fix:** Status 2 for such a number at a node that joins two others, unless every flow starts or
  ends there.
- **Cost:** Such a node is refused even if no route uses it.
- **Test:** `tests/tuner/test_ion_limits.py`, `test_ion_relay_number_has_32_bits`.
