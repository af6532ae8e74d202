# `tune --target` approved exports that deliver nothing

- **Found by:** an independent test of 8896c97, connectors part
  (`connectors-export-unusable-endpoints`, `connectors-ion-small-segments-deliver-nothing`).
- **Symptom:** Status 0, and 0 of 10 in the real program.
- **Cause:** ION cannot use service 0, a flow within one node, or segments within its 560 B of heap.
  HDTN reads node numbers and times as 32-bit signed integers.
- **Fix:** These are refused before the search. After 2038 there is no `contacts-unix.json`, and the
  report says so.
- **Cost:** None.
- **Test:** `tests/tuner/test_target_knowledge.py`,
  `test_input_that_the_program_cannot_carry_is_refused` and the one after it.
