# The last hop to a TCPCL peer is at least once (K30)

- **Found by:** reading docs/tcpcl.md, which states the limit.
- **Symptom:** If a session ends before the node has recorded the final `XFER_ACK`, the next session
  carries the bundle again.
- **Status:** Open, because no sender can fix it.
- **Test:** `test_bundle_whose_acknowledgement_is_lost_reaches_its_peer_once`, an expected failure.

Take two sessions that end after the node has written the last segment. In one, the peer fails
before it stores the bundle. In the other, it stores the bundle and fails before its `XFER_ACK`
leaves. The node has sent and received the same bytes in both, so it acts alike. If it repeats the
bundle, the second peer gets it twice. If it does not, the first loses it, without a report.

Only the peer knows which happened, and TCPCLv4 has no query for it: transfer IDs last for one
session. Recording the transfer before it starts only swaps the duplicate for the loss. The node
repeats, since a receiver can remove a duplicate but cannot recover a loss. A peer that knows the
bundle's identity can refuse the repetition as Completed, which the node counts as an
acknowledgement, and then gets each bundle once.
