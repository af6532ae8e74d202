# Captures failed with several jobs

- **Found by:** an independent test of aabbd0fe, recovery part. Case: `recovery-sharded-capture-fails`.
- **Symptom:** `run --in-process --jobs 2 --pcap all` always failed.
- **Cause:** The capture directory is a path through a descriptor, which the shards' server did not inherit.
- **Fix:** It does now.
- **Test:** `test_pair_of_options_delivers_everything` in `tests/cluster/test_run_options.py`.
