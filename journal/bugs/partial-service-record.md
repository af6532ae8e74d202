# Hosts disagreed on whether a fast-forward was over

- **Found by:** an independent tester of 2e48da9, recovery part (`recovery9-stop-at-partial-service-hangs`,
  `recovery9-partial-service-record-crashes-node`). Both were also in 4ee862d.
- **Symptom:** After a power loss between two hosts' writes of `served.json`, a node died of a frame from its past.
  With a stop in progress, `resume` hung. Nothing was lost.
- **Cause:** The nodes of a host with the record recovered from their stores, and the others were recomputed. The former
  repeated transmissions from before the end of the fast-forward, or closed without the coordinator.
- **Fix:** `resume` begins a new epoch if the records of the hosts with nodes differ, and
  [decides for all](host-loss-at-fast-forward-end.md). A node that has left a fast-forward sends nothing before its end,
  which covers daemons that restart under a live launcher.
  A live launcher's stop in that state failed after 90 s. Once the stop has stalled, it now begins an epoch as `resume`
  does. The records also differ for an instant in every start, so it does not act earlier.
- **Failed attempts:** None.
- **Cost:** One more read per status request. Such a stop takes 5 s and a recomputation longer.
- **Test:** `test_power_loss_between_two_service_records`,
  `test_recovered_node_sends_nothing_into_a_recomputed_fast_forward`,
  `test_live_launcher_completes_a_stop_between_two_service_records`.
