# A short partition left a run on one host, which no other could rejoin

- **Found by:** the history check with `--daemons 3 --commands --failover 5 --faults 60 --seed 771303`, in one of two runs, at a load average above 200.
- **Symptom:** The launcher was killed, and one host was destroyed. The other two were cut off from each other for about 9 s. One second after the partition
  had ended, they chose an epoch of one host. It served clients, but the others did not rejoin within 120 s, and no daemon logged a reason.
- **Cause of the removal:** Each direction of the heartbeats has its own connection. One recovered first, and its answer still listed the asking host in
  `silent_names`. That gave the asking daemon both a majority and a broken link, and it proposed after one heartbeat interval. The logs have no heartbeats,
  so this is inferred from the removed host's vote; blocking the heartbeats in that order reproduces it.
- **Cause of the missing rejoin:** `limit_added_hosts` adds hosts only while the current voters are a majority of the next epoch. One host is no majority of
  three voters, so it needs the run directory's vote, which only a launcher casts.
- **Wrong guesses:** The holds in the epoch record, and the rules for [abandoned failovers](abandoned-failover.md). The record had no hold and no accepted
  proposal, and took 87 commands meanwhile.
- **Fix:** A daemon proposes to keep only one host after that selection has lasted for `failover_timeout` with a majority. A launcher does not wait, so
  the loss of one of two hosts takes no longer.
- **Open:** If one direction stays broken for that long, or one of two hosts has a full disk when a failover is due, daemons can still choose one host. It has the only copies
  until a launcher attaches: run `lighttime resume` on the original run directory. Adding two hosts at once would avoid that, but an interrupted deployment
  would then leave the run without a majority.
- **Tests:** `test_two_hosts_survive_a_partition_that_ends_later_in_one_direction` and the two `test_a_host_rejoins_a_single_host_*` in
  `tests/cluster/test_failover.py`; that without a launcher is the expected failure.
