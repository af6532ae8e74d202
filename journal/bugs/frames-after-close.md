# A closed node wrote a frame into its closed store

- **Found by:** `verification.exact_recovery --stage stop`, seed 951147 (`examples/relay`, real payloads), and
  `--stage fast-forward`, seed 951215.
- **Symptom:** A recomputed node of a stopped run failed three times with "Bad file descriptor", and the run stayed incomplete.
- **Cause:** Frames that are hours ahead stay encoded until they are the next event. The last status update asked for the
  next event after the close, which decoded such a frame and allocated storage for it.
- **Fix:** A closed node decodes no frame.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_closed_node_receives_no_frame_that_was_still_encoded`.
