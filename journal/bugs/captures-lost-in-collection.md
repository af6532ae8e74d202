# The collection deleted or overwrote captures and logs

- **Found by:** An independent test of aabbd0fe, operator and stores part: `operator-removed-host-captures-deleted` and
  `stores-failover-overwrites-capture`.
- **Symptom:** All 18 packets of a removed host were deleted uncollected. A failover during the collection replaced 30 downloaded packets with an
  older part. Both times `stop` exited with 0.
- **Cause:** The launcher collected from `layout.hosts`, tolerated the failure of an idle one, and then deleted the run on all members. A node's files
  have one name on all hosts.
- **Fix:** `CollectEarlierFiles` fetches the logs and captures of nodes that have left a host, from removed and omitted hosts too, into `pcap/HOST/`
  and `logs/HOST/`. `run.json` records the host of each node's downloads, which move there first if that host changes. A host that was not collected
  keeps the run, and a warning names its directory.
- **Limits:** The partial summary of a `stop` without a majority still reads no store of a removed host. It deletes nothing.
- **Failed attempts:** None.
- **Cost:** One more request per host after a change of epoch, and 3 s if a removed host drops packets.
- **Test:** The last three tests in `tests/cluster/test_removed_hosts.py`.
