# A mirror that had just become a member was no part of a read quorum

- **Found by:** An independent test of aabbd0fe, history and stores parts: `history-new-mirror-blocks-recovery`,
  `stores-new-mirror-fails-store-recovery`.
- **Symptom:** The loss of one host or store just after a mirror had rejoined left only `resume --force`.
- **Cause:** `has_read_quorum` required a member to have the frame that adds it, which the other mirror alone makes durable. The model's
  oracle had the same condition.
- **Fix:** `Member.synced_sequence` is the frame that the mirror had synced when it was added, and a read quorum requires only that one.
  A mirror that lacks the adding frame has confirmed nothing, so the other one has every confirmed frame.
- **Rejected on paper:** No condition at all, which would miss a backup from before the mirror rejoined.
- **Cost:** A third field in `Frame.members`; older logs read as 0.
- **Test:** `tests/emulator/test_mirror_quorum.py`: `test_new_mirror_that_lacks_the_frame_which_adds_it_completes_a_read_quorum`; the model's
  rule "lagging new mirror".
