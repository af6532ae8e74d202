# `resume --hosts` ignored `mirror`, `weight` and the omission of a removed host

- **Found by:** An independent test of aabbd0fe, operator part: `operator-added-hosts-get-no-mirrors` and `operator-omitted-host-rejoins`.
- **Symptom:** A run that began on one host had no mirrors on three, so one lost disk lost all 5 accepted files. A host that the file omitted
  rejoined, if a failover had removed it before.
- **Cause:** The file was compared with the record key by key, and with `layout.hosts` only. Mirrors were planned only in the first epoch.
- **Fix:** `hosts_change.needs_new_epoch` compares whole values. An epoch gains mirrors when the file asks for them, and its nodes ask the earlier
  witnesses. New weights place the nodes again. `mirror = false` is refused for a run that has mirrors.
- **Failed attempts:** None.
- **Cost:** Retiring a removed host, or changing a weight, restarts all nodes. Nodes move only one epoch after they have gained mirrors.
- **Test:** `test_hosts_file_is_compared_as_a_whole`, `test_unmirrored_run_gets_mirrors_and_survives_a_lost_disk` and their neighbors in
  `tests/cluster/test_hosts_file_changes.py`.
