# `send` checked some limits only when a file's turn came

- **Cases:** `clients-send-checks-too-late`, `clients-send-key-limit`.
- **Found by:** an independent test of 8896c97, clients part.
- **Symptom:** It exited with 2 for one file after it had sent others. A valid key was refused
  because the path counted against its limit.
- **Cause:** Only the node checked the destination's storage, and the key of a file was the option
  joined with the path.
- **Fix:** `send` first validates every submission as the library does, which now includes that
  storage. A joined key above 512 bytes is replaced with its SHA-256; shorter ones are unchanged.
- **Failed attempts:** None.
- **Cost:** Each offer is built twice.
- **Test:** `test_send_submits_nothing_if_a_file_exceeds_the_destination`,
  `test_send_takes_a_key_of_the_maximum_size_with_any_path`.
