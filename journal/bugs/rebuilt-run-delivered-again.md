# A rebuilt run directory delivered acknowledged bundles again

- **Found by:** An independent tester of 8896c97, operator part: `operator-rebuilt-run-delivers-again`.
- **Symptom:** `stop`, `recv`, the loss of `RUN`, `resume --hosts` and the same `recv` saved each file twice.
- **Cause:** Acknowledgements after the end exist only in `RUN`, and hosts gave the mailboxes to any
  number of run directories.
- **Fix:** Hosts record the first directory that has collected a run. A later one refuses to open a
  mailbox that has entries, and names `extract`, which saves them. Releases up to 0.3.0 left no
  such record, but they did leave the exported ledgers on the hosts. A directory that is rebuilt after
  an export therefore counts as a later one. A host with only mirrors has no export, so its stop
  marker counts (`changes5-mirror-only-host-repeats-bundles`, by an independent tester). It counts only
  in an epoch of those releases, and if a host with nodes is missing. At first it always did, which refused a run
  that nobody had collected (`hosts6-mirror-only-host-blocks-first-recv`, by an independent tester).
  It also counts if a host with nodes is not stopping, since that host's disk may predate the stop.
  Trusting such a host repeated a bundle (`hosts7-old-disk-repeats-collected-bundles`, by an independent tester).
  A directory that was restored from a backup made no such check (`operator8-restored-run-directory-repeats-bundles`,
  by an independent tester). Every launcher now does, unless its directory has begun a collection itself.
  It records the result on the hosts before it deploys, which can erase the evidence
  (`operator8-second-rebuild-repeats-bundles`, by an independent tester).
  The refusal can be needless (`operator8-uncollected-run-refuses-first-recv`), so it says "may have".
- **Open:** That needless refusal, after a stop that reached only the host of the mirrors. Its test,
  `test_stop_that_reached_only_the_mirrors_is_no_collection`, is expected to fail.
- **Failed attempts:** Sending the acknowledgements to the hosts was examined, not built. `recv` must
  work without the hosts, so their record could never be known to be complete.
  Ignoring the stop marker beside a mirror without the value `closed` removed the needless refusal, and was undone: a
  damaged last frame, or a backup from between the marker and the close, looks the same, and `recv` then delivered a
  bundle again (`core14-damaged-mirror-hides-collection`, by an independent tester of 60c8ed5, core part).
- **Cost:** One request per host. The refusal also applies if the lost directory had delivered nothing,
  or had not finished its download. With those releases, it also applies to a directory whose own collection was
  interrupted, and to a rebuilt one after a stop that reached only a host without nodes.
- **Test:** `tests/cluster/test_collection.py`:
  `test_rebuilt_directory_repeats_no_bundle_that_the_lost_one_delivered`,
  `test_restored_directory_repeats_no_bundle_of_a_run_without_a_collector`,
  `test_directory_that_collects_again_or_first_serves_receivers`,
  `test_rebuilt_directory_repeats_no_bundle_of_a_run_without_a_collector`. `tests/cluster/test_migrations.py`:
  `test_stopped_host_without_nodes_cannot_rule_out_a_collection`. `tests/cluster/test_returning_hosts.py`:
  `test_second_rebuild_remembers_the_export_of_an_earlier_release`,
  `test_open_mirrors_beside_a_stop_marker_cannot_rule_out_a_collection`.
