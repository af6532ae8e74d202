# One node was recomputed while its neighbors continued from their stores

- **Found by:** an independent tester of 4ee862d, core part (`core8-host-loss-at-fast-forward-end`).
- **Symptom:** A relay's host was lost milliseconds after the end of a fast-forward. After `resume --hosts`, 46 of 50
  bundles were lost although the mirror had them. The audit failed.
- **Cause:** In a new epoch, each node chose by its own store whether the fast-forward was over. The relay had no commit
  under the clock, so it cleared its store and waited for frames that its neighbors, which had one, never repeated.
- **Fix:** The launcher decides for all. If any replica has a confirmed frame, all nodes had finished the fast-forward,
  and all recover from their stores. Otherwise no client has had an answer, and all are recomputed. The hosts are
  deactivated before the second answer is accepted.
- **Regression:** A host that returned during the recomputation had the only confirmed frame, of the superseded epoch,
  so all nodes continued from half-recomputed stores (`recovery9-returning-host-ends-recomputation`, by an independent
  tester of 2e48da9). Only a replica of the newest epoch now counts
  (`test_confirmed_frame_counts_unless_a_later_epoch_has_begun_to_recompute`).
- **Rejected:** Deciding by `served.json`. One host can have that record while a node of another is half recomputed.
  Stores of releases up to 0.3.0 mark no frame as confirmed, so their nodes still choose one by one.
- **Cost:** A new epoch reads one log segment per host, or all of them if none has a confirmed frame.
- **Test:** `test_host_loss_at_the_end_of_a_fast_forward_loses_no_bundle`.
