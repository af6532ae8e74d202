# A NumPy lifetime overflowed

- **Cases:** `connectors-api-numpy-lifetime-overflows`.
- **Found by:** an independent tester of 8896c97, connectors part.
- **Symptom:** `numpy.int32(3600)` became 0.82 s. Other NumPy integers raised errors, and a
  `green_size` of 50.0 failed its whole batch.
- **Cause:** Arguments were used in their own types.
- **Fix:** They are converted first. A `green_size` that is no integer is that submission's
  `InputError`.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_numpy_lifetime_keeps_its_value`,
  `test_numpy_integers_are_taken_and_a_float_size_fails_only_its_submission`.
