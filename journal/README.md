# Journal

One file per design decision, with its options, figures, failures and wrong guesses. An entry
describes the code as it was then; the [manual](../README.md#documentation) describes it as it is.
Rejected designs are in `experiments/`, and `bugs/` has one file per bug.

| Entry | Subject |
|---|---|
| [ambiguous-cells](ambiguous-cells.md) | Cells that have two readings |
| [antennas](antennas.md) | Antennas and acquisition |
| [audit](audit.md) | One audit for 1,000 records and for 85 million |
| [backlog](backlog.md) | Starting from a backlog |
| [balanced-routing](balanced-routing.md) | Balanced routing and the capacity bound |
| [baseline](baseline.md) | The baseline |
| [benchmark-generators](benchmark-generators.md) | Benchmark generators |
| [block-cost](block-cost.md) | Cost per block and per signal |
| [bottleneck](bottleneck.md) | One bottleneck, and storage in the bound |
| [bundle-cost](bundle-cost.md) | Cost per bundle |
| [calibration](calibration.md) | Calibration from a pass log |
| [campaign](campaign.md) | Replaying and reading a 780-day campaign |
| [catch-up-targets](catch-up-targets.md) | Keeping the evidence that a disk is old |
| [check-speed](check-speed.md) | The time of `check` |
| [check](check.md) | `check` at 1,000 nodes |
| [client-api](client-api.md) | Client API |
| [comparison-ranking](comparison-ranking.md) | Ranking runs: lateness and chance |
| [compilation](compilation.md) | Compiling the core |
| [confirmed-sequence](confirmed-sequence.md) | Keeping a store's confirmed sequence number outside the store |
| [congested-plans](congested-plans.md) | Congested plans at 1,000 nodes |
| [control](control.md) | Commands to a paced run |
| [cost-of-0.7.0](cost-of-0.7.0.md) | The speed of ordinary runs in 0.7.0 |
| [critical-path](critical-path.md) | The critical path of node processes |
| [custody-bound](custody-bound.md) | The custody bound, and a limit that is no margin |
| [custody-model-check](custody-model-check.md) | Model checking the custody rules |
| [deadlines](deadlines.md) | Acting on deadlines |
| [delivery-before-deadlines](delivery-before-deadlines.md) | Optimizations that may cost no byte |
| [dispatch](dispatch.md) | Dispatch of nodes to cores |
| [epoch-record](epoch-record.md) | One epoch record, agreed by a majority |
| [event-cost](event-cost.md) | The cost of an event |
| [exact-recovery](exact-recovery.md) | Exact recovery |
| [failover-on-machines](failover-on-machines.md) | Failover on real machines |
| [failover](failover.md) | Failover with nobody there |
| [frames-in-flight](frames-in-flight.md) | Frames in flight at the restart of a paced node |
| [fault-simulation](fault-simulation.md) | Fault simulation |
| [feasible-witness](feasible-witness.md) | A witness for wide feasible plans |
| [fewer-events](fewer-events.md) | Fewer events, and fewer objects per event |
| [find-minimum](find-minimum.md) | The smallest store, lifetime or rate |
| [first-release-figures](first-release-figures.md) | Figures of the first release |
| [fixed-width-records](fixed-width-records.md) | Fixed-width store records |
| [flight-software-exports](flight-software-exports.md) | Exports to ION and HDTN |
| [fork-deadlock](fork-deadlock.md) | A deadlock after a scripted crash |
| [full-relays](full-relays.md) | Detours among full relays |
| [global-checkpoints](global-checkpoints.md) | Global checkpoints |
| [green-delivery](green-delivery.md) | Lost best-effort bytes are not delivered |
| [handovers](handovers.md) | Partial custody and selective resending |
| [history-check](history-check.md) | History check |
| [hop-costs](hop-costs.md) | Hop costs, cost tables and bookings |
| [hosts-file-changes](hosts-file-changes.md) | Changing a run's hosts |
| [idle-quota-links](idle-quota-links.md) | A downlink that idled beside a backlog |
| [incomplete-schedules](incomplete-schedules.md) | Cancelled rows, partial logs and changing ranges |
| [independent-decoders](independent-decoders.md) | Wire formats and independent decoders |
| [input-buffers](input-buffers.md) | Input buffers |
| [ion-sessions](ion-sessions.md) | Which bundles ION loses with a cancelled session |
| [late-binding](late-binding.md) | Late binding |
| [lazy-recovery](lazy-recovery.md) | Lazy recovery |
| [linear-costs](linear-costs.md) | Costs that grew faster than the work |
| [link-model](link-model.md) | Link types, shared antennas, linear delays and outages |
| [links](links.md) | Links for other software |
| [listed-ranges](listed-ranges.md) | Ranges of listed submissions |
| [live-changes](live-changes.md) | Changes to a live run |
| [live-page](live-page.md) | The live page, and the report of a run in progress |
| [ltp-and-custody-timers](ltp-and-custody-timers.md) | LTP checkpointing and custody timers |
| [ltp-events](ltp-events.md) | LTP returns events |
| [migrations](migrations.md) | One package for the formats of earlier releases |
| [minimal-remedies](minimal-remedies.md) | Minimal remedies |
| [mirroring](mirroring.md) | Mirroring |
| [node-memory](node-memory.md) | Memory and cold wake-ups of 1,000 processes |
| [node-pauses](node-pauses.md) | Pauses of single nodes |
| [one-planner](one-planner.md) | One planning rule |
| [paced-recovery](paced-recovery.md) | Recovery of 1,000 paced nodes |
| [page-scope](page-scope.md) | A page shows what happened |
| [pass-search](pass-search.md) | Which passes to request, and which to release |
| [path-schedules](path-schedules.md) | Path bound and schedules |
| [payload-costs](payload-costs.md) | The cost of real payloads: large bundles, and 1,000 nodes |
| [payload-integrity](payload-integrity.md) | Payload integrity, and troubles of the host |
| [payload-mover](payload-mover.md) | Payload I/O behind the events |
| [payloads-on-many-nodes](payloads-on-many-nodes.md) | Real payloads on 1,000 nodes |
| [placement](placement.md) | Placing nodes on hosts |
| [plan-dialects](plan-dialects.md) | Reading other people's plans |
| [plan-revisions](plan-revisions.md) | Planning a revised plan from where the past has left the traffic |
| [plan-updates](plan-updates.md) | Plan updates |
| [priority-overtaking](priority-overtaking.md) | Bulk behind a declined expedited bundle |
| [profile-guided-build](profile-guided-build.md) | A profile-guided build, and what else an event can lose |
| [recovery-scans](recovery-scans.md) | Reading a host's replicas before its nodes start |
| [regeneration-evidence](regeneration-evidence.md) | Evidence that payloads moved |
| [released-bytes](released-bytes.md) | Released bytes across a kill |
| [repair-order](repair-order.md) | The order of repairs, and what else binds on contended plans |
| [replay-service](replay-service.md) | One replay service, with speculative replays and disposable workers |
| [replica-model](replica-model.md) | The model of epochs and replicas |
| [reports](reports.md) | Reports and failure diagnosis |
| [reservations](reservations.md) | Reserved paths for sparse forecasts |
| [resource-estimates](resource-estimates.md) | Estimates of memory and disk |
| [retained-objects](retained-objects.md) | Retained objects, boxed integers and unread records |
| [rollback-evidence](rollback-evidence.md) | Evidence of a rollback |
| [route-search](route-search.md) | Route search and cache |
| [routing-cost](routing-cost.md) | The cost of routing at 1,000 nodes |
| [run-directory-recovery](run-directory-recovery.md) | Recovering a lost run directory |
| [samples](samples.md) | One list of changes, and one way to build a sample |
| [scale-out](scale-out.md) | Scaling out |
| [scenario-loading](scenario-loading.md) | Loading scenarios |
| [schedule-formats](schedule-formats.md) | Teams' own tables: mappings, two-way rows, workbooks and simple schedules |
| [search-pruning](search-pruning.md) | Searches that explored other planets |
| [segment-batches](segment-batches.md) | Runs of bundles and batches of segments |
| [shards](shards.md) | Shards |
| [shown-causes](shown-causes.md) | A cause is stated only after a bound, the ledger or a replay shows it |
| [slow-events](slow-events.md) | The slowest routing events |
| [speed-targets](speed-targets.md) | Speed targets, misses and earlier figures |
| [status](status.md) | Detecting a stall from one sample |
| [storage-classes](storage-classes.md) | Storage classes |
| [storage-deadlock](storage-deadlock.md) | Storage deadlocks |
| [storage-rule](storage-rule.md) | One storage rule |
| [store-log](store-log.md) | The commit log |
| [store-payloads](store-payloads.md) | Payload I/O |
| [supervision](supervision.md) | Supervising node processes |
| [synchronization](synchronization.md) | Time synchronization |
| [tentative-releases](tentative-releases.md) | Tentative releases |
| [test-stability](test-stability.md) | Intermittent test failures |
| [three-replicas](three-replicas.md) | Three replicas, and one rule for restores |
| [time-budget](time-budget.md) | Where the time goes |
| [cost-of-0.6.0](cost-of-0.6.0.md) | The speed of 0.6.0 against 0.5.0 |
| [time-reference](time-reference.md) | Where a plan's times hold |
| [timeline](timeline.md) | Timelines, and forking at a change |
| [timely-schedules](timely-schedules.md) | Schedules that meet deadlines |
| [tls](tls.md) | TLS between hosts |
| [transfer-sizes](transfer-sizes.md) | Bundle and block sizes |
| [transport](transport.md) | Transport |
| [trials-across-hosts](trials-across-hosts.md) | Trials across hosts |
| [tuner-few-replays](tuner-few-replays.md) | Tuning in few replays, and under crashes |
| [tuner-final-checks](tuner-final-checks.md) | An independent check of the tuner |
| [tuner-requirements](tuner-requirements.md) | A tuner that keeps requirements |
| [tuner-sizing](tuner-sizing.md) | Sizing a week's limits in ten minutes |
| [tuner-whole-runs](tuner-whole-runs.md) | The tuner on whole runs |
| [tuner](tuner.md) | The tuner's search |
| [wake-ups](wake-ups.md) | What a scheduler can gain at 1,000 nodes |
| [whatif](whatif.md) | What if: one past, paired futures |
| [whole-products](whole-products.md) | Whole products, and a track's last round trip |
| [wide-workloads](wide-workloads.md) | Wide workloads and paced delays |
| [zero-copy](zero-copy.md) | The payload path |
