# A kill at the plan's end turned a paced run into a stopped one

- **Cases:** `core-kill-at-plan-end-stops-run`, `operator-paced-end-becomes-stop`.
- **Found by:** an independent tester of 8896c97, core and operator part.
- **Symptom:** The run was "Stopped at 1.69 h of 1.7 h", and its last submissions were neither
  accepted nor refused.
- **Cause:** A node that reached the end stored the time of its last event. The stop followed at
  once, and closed its next process at that time.
- **Fix:** A node stores the plan's end before it reports that it has finished.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_paced_node_that_has_finished_restarts_at_the_end_of_the_plan`.
