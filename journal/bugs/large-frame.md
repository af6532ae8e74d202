# A block above 256 MiB crashed its sender

- **Cases:** `recovery-large-block-crashes-sender`.
- **Found by:** an independent test of 8896c97, recovery part.
- **Symptom:** The node failed three times with `message size 300000553 exceeds the limit`, unless
  the payload mover carried the bytes.
- **Cause:** One frame had all bytes of a burst, and one message all frames of a step.
- **Fix:** The channel ends a frame after 32 MB, in every driver, and a message takes no further
  frame beyond that size.
- **Failed attempts:** None.
- **Cost:** Runs with larger bursts have more `RECEIVE` records, and so another digest.
- **Test:** `test_block_above_the_message_size_limit_crosses_a_socket`.
