# A copy of a live daemon overwrote confirmed frames

**Found by** an independent test of 8896c97, operator part: `operator-daemon-copy-overwrites-mirror`.

**Symptom.** A bundle that the original accepted while the copy was catching up was in no store, and `stop` exited with 0.

**Cause.** Every connection got a higher term, so the superseded original took its mirror back and confirmed more frames in its old
term. The copy's first frame then outranked them.

**Fix.** A node claims a term with a random nonce, and the mirror rejects any claim that does not exceed its owner's. Only a recovering
node claims again. No replica replaces one whose confirmed frames it lacks. A daemon that finds another one at its own address starts no node.

**Rejected.** Letting the mirror number recoveries: the late request of a killed process would fence its successor.

**Cost.** One more round trip when the mirror has seen a higher term than the store.

**Tests.** `test_superseded_incarnation_cannot_take_its_mirror_back`, `test_diverged_replicas_are_both_kept`,
`test_copy_of_a_live_daemon_starts_no_node`.
