# The limit of stranded fragments counted too few

- **Found by:** an independent test of 8896c97, protocol part (`protocol-fragment-limit-memory`).
- **Symptom:** 640 GB for 640 kB passed `check`, and the run exhausted memory.
- **Cause:** It divided by `max_bundle_size`, but short passes give fragments up to 2,000 times
  smaller.
- **Fix:** It uses each flow's real fragment size, and is repeated once the routes have set it.
- **Cost:** `check` builds the routing tables if a source is offered over 1 GB more than its
  contacts carry.
- **Test:** `tests/scenario/test_extreme_values.py`,
  `test_fragment_limit_counts_the_fragments_that_the_route_needs`.
