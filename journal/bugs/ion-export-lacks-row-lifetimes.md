# ION got the flow's longest lifetime for every row

- **Found by:** a tester of 0634659.
- **Symptom:** `tune --target ion` exited with 0, and rows with a lifetime of 20 s took 32 to 98 s.
- **Cause:** `flows.csv` has one lifetime per flow. ION accepted a slow route with it, which the
  trials and the model rejected with the row's own. Backlog rows got their whole lifetime again.
- **Fix:** The export has a file with each row's remaining lifetime, and the start script applies
  it: the rows take 4.5 to 5.5 s. Both routing models expire a bundle with the exported lifetime,
  which in HDTN stays the longest of all flows, from the time of submission.
- **Cost:** `flows.csv` has one more column, and applications must read the file that it names.
- **Tests:** `test_row_lifetimes_that_exclude_a_slow_route_are_exported`,
  `test_ion_gets_the_remaining_lifetime_of_each_row`.
