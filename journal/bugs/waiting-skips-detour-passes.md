# Bundles that wait for a full relay skip detour passes that a backlog needs

- **Fixed** by removing the rule, which was never released. Found by an independent test of [the waiting rule](../full-relays.md).
- **Symptom:** Four hops from the source, a hub with a 700 kB store has a full relay whose downlink runs far below its planned rate, and an hourly detour.
  It delivers 302 of 320 bundles in a day. Without the rule, all have arrived after 21 hours. With 60 more bundles, 302 arrive instead of 367.
- **Frequency:** Of 246 random plans of this topology, 232 were delivered whole without the rule. With it, 12 of those lose up to 27%, one of them without any fault, and no plan gains.
- **Cause:** `ClassPlan._can_defer_detours` proves that a later detour carries the node's own queue. It knows neither the backlog upstream nor later
  submissions, which need the volume of the skipped passes. With an unlimited store at the hub, the rule changes no count.
- **Test:** `test_hub_after_four_hops_uses_every_detour_pass_beside_a_degraded_relay`.
