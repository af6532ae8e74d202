# A submission crashed its source in a resumed run of 0.1.0

- **Found by:** an independent tester of 3ea0a05, clients part (case
  `clients2-send-crashes-resumed-old-run`).
- **Symptom:** Any submission above 512 bytes raised `KeyError: 'hop_costs'` at its source, and
  failed the run.
- **Cause:** `FragmentSizer` read a routing table that 0.1.0 did not save. Only `BalancedRouter` had
  a fallback.
- **Fix:** `upgrade_tables` adds the table, for every reader, and the fallback is gone.
- **Cost:** None.
- **Test:** `test_size_is_chosen_with_the_tables_of_an_earlier_release`
