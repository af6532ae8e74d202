# Bundles expired beside a receiver that was waiting for them (K11)

- **Cases:** `history-mirror-pause-expires-at-destination`, `clients-tcpcl-expiry-during-transfer`,
  `history-known-k11-paused-receiver`.
- **Found by:** an independent test of 8896c97, history and clients parts.
- **Symptom:** Bundles expired at their destination while the reply waited for a paused mirror,
  while a TCPCL peer received another bundle, or while `recv` was paused.
- **Cause:** A receiver was active for 5 s after a request, whatever kept it from sending the next.
- **Fix:** A receiver is also active while it is waiting: its reply is unsent, its `receive` call
  has not returned, it reads without a timeout, or it is a TCPCL session. `Receive` says which
  holds. A connected application whose calls with timeouts have all returned still lets bundles
  expire after 5 s.
- **Failed attempts:** None. Counting every connected receiver as active was rejected, because an
  application that is not asking would get old bundles instead of the sender getting reports.
- **Cost:** A paused receiver's bundles keep the destination's storage.
- **Test:** `tests/client/test_destination_expiry.py`,
  `test_bundle_does_not_expire_while_its_peer_receives_another`.

## The lifetime promise

The handover is unchanged: it happens at the latest in the last instant of the lifetime, and
`delivery.outside_lifetime` checks that. What a paused process does later is beyond the node, just
as when it is paused one instruction after a reply has reached its socket.

If the promise is read as "the application has read the bytes before the plan's clock passes the
expiry", it conflicts with "a pause costs only time". A stopped process reads nothing, so the node
can keep both only by stopping the plan's clock. It cannot tell a paused receiver from one that
never continues, so any client could then halt the whole run. The node therefore keeps the bundle,
only for a receiver that has asked for it.

A receiver that is disconnected, as while its daemon is dead, is not active: the node cannot tell
that from its exit. Its bundles can expire, and are then reported.
