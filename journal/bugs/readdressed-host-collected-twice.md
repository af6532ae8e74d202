# A host whose old address still answered was collected twice

- **Found by:** an independent test, recovery part. It came with [the retirement of a listed name's old address](replaced-host-is-no-witness.md), and was never released.
- **Symptom:** After `resume --hosts` gave a daemon another address, `RUN/pcap` had each of its captures twice, so merging the parts doubled every packet.
- **Cause:** `collect_removed_hosts` asked the retired address for all its files, although the same daemon was a host of the epoch.
- **Fix:** It skips a daemon that has the assignment of the last epoch.
- **Test:** `tests/cluster/test_readdressed_hosts.py`.
