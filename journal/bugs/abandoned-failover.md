# Two failovers waited for an operator although all hosts answered

- **Found by:** Fault runs with a second fault during a change of epoch. `resume --hosts` recovered each of them without a loss.
- **An undecided proposal:** A daemon died after the voters had accepted its failover. It restarted, and so did the lost host. The proposal kept both from confirming
  the old epoch, and no failover was due, so nobody completed it. A voter that has accepted a failover now treats the run as interrupted, and takes its turn to propose.
  It leaves the proposal of a `resume` to that command, which alone can deploy it.
- **A needed host:** A mirror was restored just after the epoch without the store's host had been chosen, so that epoch could not start. The removed host returned with the
  only read quorum, but could rejoin only an epoch that had started. A failover now adds returned hosts if the others are refused.
- **Limit:** If the node opens the restored mirror before the next failover, the run fails, and needs `resume --hosts` with the removed host.
- **Tests:** `test_a_failover_is_completed_after_its_proposer_and_the_lost_host_have_restarted` and
  `test_a_removed_host_rejoins_an_epoch_that_cannot_start_without_its_stores` in `tests/cluster/test_failover.py`.
