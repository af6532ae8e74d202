# Another path to the same key restarted every node

**Found by** an independent tester of 8896c97, operator part: `operator-key-path-spelling-restarts-nodes`.

**Symptom.** `resume --hosts ../hosts.toml` began an epoch, and the summary counted restarts.

**Cause.** `renew_epoch` compared the key's paths as text.

**Fix.** It compares the keys, and only records the new path. The stored path no longer passes through the working directory.

**Cost.** None.

**Test.** `test_same_key_in_another_path_begins_no_epoch`.
