# Neighbors of a full destination resent their fragments every round trip

- **Cases:** `replay-declined-fragment-storm`.
- **Found by:** an independent test of 8896c97, replay part.
- **Symptom:** The links carried 6,167 MB for 39 MB of traffic.
- **Cause:** Any growth of the advertised free storage caused a retry, and each neighbor's declined
  blocks made it fall and rise for the others.
- **Fix:** A retry needs space for the whole submission, or more free storage than was advertised since
  the latest acceptance or timed retry.
- **Cost:** A partly stored submission can wait for the 15-minute retry.
- **Test:** `test_declined_fragments_wait_for_space_for_their_submission`.
