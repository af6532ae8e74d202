"""`lighttime whatif`: replays of several options on the same samples."""
