# A replaced host reopened the nodes of a stopped run

**Found by** reading, by an independent tester of 8896c97, operator part; then reproduced by the test below.

**Symptom.** With a run directory from before the stop and an empty host, `resume` started that host's nodes again, while the others closed.

**Cause.** Only the run directory told a new host about the stop.

**Fix.** `resume` of a paced run adopts the stop from any host.

**Cost.** None.

**Test.** `test_stop_stays_final_for_an_older_run_directory_and_a_replaced_host`.
