# An unpaced node could drop a frame without a rollback

- **Found by:** one failure of `test_unpaced_run_that_drops_data_rolls_back[broken frame socket]` on a loaded machine.
- **Symptom:** The next node raised "received frame 1 of node 0; expected frame 0". A last frame would have been lost silently.
- **Cause:** A failed write is queued and repeated. If the end of the stream was read first, the connection closed without an error, and
  discarded the queue.
- **Fix:** Closing with unsent messages is a loss.
- **Test:** `tests/transport/test_local_losses.py`.
