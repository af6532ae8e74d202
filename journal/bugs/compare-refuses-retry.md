# `compare` did not rank runs that differ in `retry`

- **Cases:** `answers2-compare-refuses-retry`.
- **Found by:** an independent tester of 8b85335, answers part.
- **Symptom:** Two runs with the same submissions "offer different traffic". 0.3.0 ranked them.
- **Cause:** The ranking began to use the traffic's checksum, which included `retry` and
  `green_size`, and differed between a periodic flow and a list of its submissions.
- **Fix:** The checksum covers only nodes, priority, times and sizes. The differences name `retry`
  and `green_size` in rows of their own.
- **Failed attempts:** None. **Cost:** None.
- **Test:** `test_equal_byte_totals_are_not_equal_traffic`, `test_differences_name_the_flow_option`,
  `test_periodic_flow_equals_a_list_of_its_submissions`.
