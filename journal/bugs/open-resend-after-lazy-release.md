# Open: a restarted paced sender resends the blocks that follow an uncommitted record

- **Symptom:** One 2,000 s pass with 600 s of delay is full. Its sender is killed at 1,500 s, and 111 of 135 bundles arrive. A kill at 200, 900 or
  1,150 s costs none. Custody holds, and the frames in flight arrive.
- **Cause:** A release needs no commit point for up to 30 minutes or 64 MB. The ledger rows after it are then not durable, and a transfer is continued only
  if its `FORWARD` record is, because the audit requires that record for the release.
- **Attempt:** [Stored transfers](../frames-in-flight.md) cover all others. Storing these too would need a weaker `custody.unsent`. A commit point after
  each long-delay block would fix it, but must occur in every mode, so it changes the digests, and costs unpaced runs one record per block. Not built.
- **Expected failure:** `test_restarted_sender_continues_the_blocks_that_follow_an_uncommitted_release` in `tests/emulator/test_frame_history.py`.
