# A paced run stopped advancing after the last fault (open)

- **Found by:** `verification.history_check --seed 93101` on 6062c70, on one heavily loaded machine.
- **Symptom:** All seven nodes stayed between 11,450 and 11,502 s of plan time for 190 s, so 623 accepted bundles had no outcome
  at the drain timeout. `stop` then closed every node, and the audit passed with nothing lost.
- **Cause:** Not traced. The last 15 s had a full disk, pauses of two nodes and the coordinator, and kills of the supervisor, the
  coordinator, the launcher and five nodes. No log has a line after the last restart. The check printed no stacks of nodes,
  and a fault that it failed to end is not ruled out.
- **Fix:** None tried.
- **Test:** None; the faults depend on timing.
