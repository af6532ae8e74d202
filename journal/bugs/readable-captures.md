# Every user could read client payloads in `RUN/pcap/`

- **Found by:** An independent test of aabbd0fe, stores part: `stores-capture-readable-by-others`.
- **Symptom:** Another user read a private file from a capture, on one machine and after a collection. The captures of `links` have real datagrams,
  and had the same mode.
- **Cause:** `pcap/` was created with the default mode.
- **Fix:** It has mode 0700 wherever it is created. A paced run of an earlier release gets that mode when it next captures.
- **Failed attempts:** None.
- **Cost:** Sharing captures needs a `chmod`.
- **Test:** `test_captures_of_an_earlier_host_are_collected` in `tests/cluster/test_removed_hosts.py`.
