# An expedited transfer that could not be confirmed stopped lower priorities

- **Found by:** an independent test of 8896c97, protocol and replay parts. Cases:
  `protocol-bulk-declined-forever`, `replay-resent-expedited-blocks-link`.
- **Symptom:** With no return contact left, an empty relay declined all later bulk, or the sender sent nothing
  below expedited for the rest of the run.
- **Cause:** `ExpeditedTransfers` named an unconfirmed session in each bulk block, and paused lower priorities
  for a resend, until a report or signal arrived. None could.
- **Fix:** Both end when the plan has no route for a signal: at once if it had none since the block started,
  and otherwise when the last possible refusal is overdue. `priority.overtaken` searches the sender's plan for
  the same limit, with code of its own.
- **Failed attempts:** Closing a transfer when its bundles expire was rejected, since reports and default
  lifetimes never expire.
- **Cost:** Bulk can be stored after a declined expedited bundle whose sender cannot learn of that. Before,
  that bulk was lost as well.
- **Test:** `test_unconfirmable_expedited_refusal_stops_no_later_traffic` in `tests/protocol/test_stalls.py`.
