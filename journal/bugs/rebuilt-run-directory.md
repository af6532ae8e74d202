# A rebuilt run failed although the hosts had all that it needed

**Found by** an independent tester of 8896c97, operator part: `operator-rebuild-ignores-intact-input`, `operator-rebuilt-fast-forward-fails`.

**Symptom.** One host's damaged input blocked the rebuild and every `resume`. A rebuilt fast-forward reported a store as lost that no client had used.

**Cause.** The input came from one host, and was uploaded only to empty ones. A rebuilt manifest always claimed that the stores had started.

**Fix.** The rebuild tries each host. `resume` asks every host to load its input, and replaces a damaged one in a new epoch. Whether an epoch has
served follows from the [hosts' records](outdated-replicas.md).

**Cost.** Each host verifies its input twice at a `resume`.

**Tests.** `test_rebuild_uses_and_restores_an_intact_input`, `test_nodes_without_mirrors_move_before_the_clock_has_started`.
