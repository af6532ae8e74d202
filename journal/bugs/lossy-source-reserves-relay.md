# Partial blocks of a lossy source keep another source out of a relay (open without quotas)

- **Found by:** a comparison of 600 random plans with small relays with 0.3.0. Thirteen were over 5 points lower, and this one most, by 19.
- **Symptom:** Two sources overload two relays of 4.8 MB. 7.8 MB arrive, against 12.2 MB in 0.3.0. The rest expires or stays in custody, and is reported so.
- **Cause:** The plan [gets no quotas](overloaded-quotas.md), so one source starts blocks of 600 kB during its whole pass, at 2% loss. Those that need a repair
  keep their reservations until its next pass, two hours later. The relay meanwhile refuses the other source's blocks, also of a higher priority.
  The quotas of 0.3.0 gave that pass one block.
- **Since [one planning rule](../one-planner.md):** The plan gets quotas, and over 10 MB arrive since [whole products](../whole-products.md). No rule limits the reservations, so the test fails without a planner.
- **Failed attempt:** Keeping the quotas [loses more than it gains](several-sources-without-quotas.md). No limit on reservations was tried.
- **Others of the thirteen:** Two that were traced [left a link idle](relay-share-idles-link.md). Eleven of the 600 remain over 5 points below 0.3.0, and 105 above.
- **Test:** `test_partial_blocks_of_a_lossy_source_leave_a_relay_to_another_source`.
