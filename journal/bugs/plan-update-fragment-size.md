# Submissions after a plan update were fragmented for the first plan

- **Found by:** an independent test of 8896c97, protocol part. Cases: `protocol-plan-update-fragment-size`.
- **Symptom:** After an update to smaller passes, new submissions had no route, while `check` said that they
  arrive.
- **Cause:** Fragment limits came from the first plan alone, and a flow chose its fragments once per start.
  `check` replayed the final schedule as if it were known from the start.
- **Fix:** Each update carries the flows' limits for its contacts, and a source chooses its fragments again
  when they change. `check` replays the updates.
- **Cost:** One route sampling per update. A bundle that was stored before the update is not fragmented again.
- **Test:** `test_submissions_after_a_plan_update_are_fragmented_for_its_passes` and
  `test_replay_of_check_does_not_foresee_a_plan_update` in `tests/protocol/test_stalls.py`.
