# A host that rejoined overwrote complete captures

- **Found by:** An independent test of 8896c97, recovery part:
  `recovery-rejoined-host-overwrites-captures`.
- **Symptom:** A moved node's captures ended where its first host had failed.
- **Cause:** A host sent every result file on its disk, and the last one won.
- **Fix:** A host sends only the files of its current nodes. In a paced run, whose captures are not
  written again, the earlier part goes to `pcap/HOST/`.
- **Failed attempts:** None.
- **Cost:** A moved node's log on its earlier host is not collected.
- **Test:** `tests/cluster/test_collection.py`: `test_outdated_files_of_moved_nodes_replace_no_result`.
