# The first frame of a restarted sender could overtake its missing ones

- **Found by:** an independent test of [the wait for the missing frames](missing-frames-overtaken.md). It is a regression from the stored transfers.
- **Symptom:** On a loss-free pass without a return link, the receiver is suspended for 14 s, and its sender is killed meanwhile. In 5 of 10 runs, 3 of 40 bundles stay
  "sent, with no custody signal". Custody holds. 25340c81 resends them.
- **Cause:** The start event does not wait for the inventory, and emits a frame if a contact is open. `NodeLoop._report_times` holds the bound only while the node
  awaits repeats, so the receiver can process that frame, and then drops the missing ones as processed.
- **Fix:** The bound is held during the whole exchange. Then 8 of 8 runs delivered all 40.
- **Test:** `test_restarted_sender_holds_its_bound_until_its_missing_frames_are_sent` in `tests/emulator/test_unsent_frames.py`.
