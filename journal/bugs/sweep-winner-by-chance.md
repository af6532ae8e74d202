# `sweep` named a winner that chance explains

- **Cases:** `answers-sweep-names-winner-by-chance`.
- **Found by:** an independent test of 8896c97, answers part.
- **Symptom:** With three seeds, one block size was best from seed 30, and the other from seed 90.
- **Cause:** The tuner's sign test passes whenever every sample is a win, however few there are.
- **Fix:** `sweep` uses an exact two-sided sign test at 5%, unless the scenario has no random input.
  The tuner keeps its test, because it validates its choice on unseen samples.
- **Failed attempts:** None.
- **Cost:** A ranking of a random scenario takes at least 6 seeds.
- **Test:** `test_winner_of_a_random_scenario_needs_six_seeds`.
