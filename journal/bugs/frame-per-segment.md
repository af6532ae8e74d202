# Segments that could be overtaken exhausted memory

- **Found by:** an independent test of 8896c97, replay part. An independent tester of 8896c97, core part,
  found the same with a falling delay. Cases: `replay-parallel-link-frame-per-segment`,
  `core-falling-delay-frame-per-segment`.
- **Symptom:** One process passed 1.5 GB on two 10 Gbit/s links with different delays.
- **Cause:** `Channel._emit_segments` made one frame of each segment that a later one could overtake, and all
  of them waited in the receiver's inbox.
- **Fix:** A batch is divided into at most 64 frames, so memory follows blocks. The first case now peaks at
  0.6 GB.
- **Cost:** If a checkpoint overtakes a batch of over 64 segments, the receiver may lack up to 1/64 of it that
  has arrived, and ask for that again.
- **Test:** `test_frames_on_the_slower_parallel_link_follow_blocks_and_not_segments` in
  `tests/protocol/test_stalls.py`.
