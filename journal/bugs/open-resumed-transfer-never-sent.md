# Open: a restarted paced sender continues blocks whose frames never left it

- **Found by:** an independent test of the frames in flight. It is a regression from the stored transfers.
- **Symptom:** A loss-free pass of 1,150 s with 600 s of delay is under 1% used, and its sender is killed about 11 times. In 2 of 8 runs, 28 or 29 of 6,000
  bundles stayed "sent, with no custody signal". 0.6.0 resends them at once, and delivered all in 6 of 6 runs. Custody holds.
- **Cause:** `_publish_output` writes the commit with a step's transfer records, and holds the step's frames until it is durable. After a kill between the two, the
  sender continues those transfers, and the receiver, which has not restarted, requests nothing. A repair needs a round trip.
- **Possible fix, not built:** Store a transfer only once its frames have been sent, or let a restarted sender repeat its unacknowledged frames.
- **Expected failure:** `tests/emulator/test_unsent_frames.py`.
