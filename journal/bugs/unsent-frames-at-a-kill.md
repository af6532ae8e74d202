# A restarted paced sender continued blocks whose frames had never left it

- **Found by:** an independent test of the frames in flight. It was a regression from the stored transfers.
- **Symptom:** A loss-free pass of 1,150 s with 600 s of delay is under 1% used, and its sender is killed about 11 times. In 2 of 8 runs, 28 or 29 of 6,000
  bundles stayed "sent, with no custody signal". On three daemons, a partition of 4 s that ended with the death of the sender's host left 3 of 600. Custody held.
- **Cause:** The store had a transfer while its frames still waited for a sync, in a socket or in the coordinator. The restarted sender continued it, and the
  receiver, which had not restarted, requested nothing. A repair needs a round trip.
- **Fix:** A restarted sender [sends the stored frames that each receiver lacks](../frames-in-flight.md#frames-that-die-with-their-sender). While its history
  is full, it stores no transfers, and so resends those blocks after a restart.
- **Twin:** The `wall_delay` of an overdue repeated frame omitted the time by which it was overdue.
- **Tests:** `tests/emulator/test_unsent_frames.py`.
