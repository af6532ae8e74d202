# The estimates of memory and disk omitted known terms

- **Found by:** measurements (journal/check.md, journal/backlog.md).
- **Symptom:** A restart raised the peak disk from 12 to 26 GB without a warning. 768,000 stranded
  fragments took 2.5 GB of memory and 423 MB of disk, and a 10,000-node plan 2.6 GB of cost tables
  per host, none of which was estimated.
- **Cause:** The model counted one copy of the payloads, submissions but not fragments, and only a
  host's own nodes.
- **Fix:** A second disk figure has the payloads twice, and causes its own warning. Each host has
  256 KiB per node of the plan. A fragment that waits at its source takes 500 B of memory and 150 B
  of disk, and a distinct header 2.2 kB and 400 B more; these are fitted to four two-node runs of
  6,400 to 768,000 fragments.
- **Failed attempts:** None.
- **Cost:** A run that fits one host only without a restart is spread over several. The estimates
  remain heuristics; the overloaded `products` run was not measured again.
- **Test:** `test_disk_that_a_restart_would_fill_is_a_warning`,
  `test_memory_of_each_host_includes_the_cost_tables_of_all_nodes`,
  `test_estimate_includes_stranded_fragments`.
