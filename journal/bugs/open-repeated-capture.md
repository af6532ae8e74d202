# Open: a host whose previous address still answers is collected twice

- **Found by:** an independent test, recovery part.
- **Symptom:** `resume --hosts` gave a host another port of the same daemon, through a proxy. After `stop`, each of its captures was in `pcap/`, and
  again in a subdirectory for `NAME at ADDRESS port PORT`, so merging the parts repeats every packet. 0.6.0 had one file. No data is lost.
- **Cause:** The previous address is [retired as a witness](replaced-host-is-no-witness.md). `collect_removed_hosts` asks it for all its files, although its daemon is a member's.
- **Expected failure:** `tests/cluster/test_open_capture_bugs.py`.
