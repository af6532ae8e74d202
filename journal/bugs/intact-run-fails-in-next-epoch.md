# Two changes of epoch failed a run whose disks were intact

- **Found by:** The model's new violation `failure`, in 3 of 7,500 schedules.
- **Symptom:** (1) A `resume` that omitted hosts while the clock was starting began an epoch without a read quorum, instead of refusing.
  (2) A failover to one worker never started, and that worker was lost. The witness had its first frame, so the intact store of the
  earlier epoch was refused as rolled back.
- **Cause:** (1) The stores were checked for the required epoch of the first inventory only. (2) `History.get_servable_frame` took any
  frame after a confirmed one for final, even in an epoch that may still be skipped.
- **Fix:** (1) They are checked again if the required epoch has risen. (2) A witness records no frame of an epoch before that epoch has confirmed one.
- **Cost:** None.
- **Test:** `tests/cluster/test_epoch_proposal.py`; the model's rule "unstarted epoch"; `tests/emulator/test_witness.py`:
  `test_witness_records_no_frame_of_an_epoch_that_has_not_started`.
