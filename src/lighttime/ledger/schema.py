"""Event record schema.

A record is `ROW_WIDTH` little-endian int64 values: plan time, kind and the fields that `FIELDS`
lists for the kind, padded with zeros. A node's records are in execution order.

A submission is identified by (`stream`, sequence number), and a bundle also by its fragment
`offset`. One record covers `count` consecutive sequence numbers from `first`. `length` is the
payload length of each bundle (0 for an expiry report), so each stored copy is charged
`length + BUNDLE_STORAGE_OVERHEAD`. `custody_id` belongs to the first bundle and increases by one
per bundle; it is unique per (sender, receiver). `session` is unique per sending node. `peer`,
`destination`, `report_to` and `reporter` are node indexes, and -1 means none.
"""

from typing import Final

ROW_WIDTH: Final = 12
ROW_BYTES: Final = 8 * ROW_WIDTH
ALL_KINDS: Final = -1  # a mask with bit `kind` set for every kind

# `stream >> STREAM_KIND_SHIFT` is the stream kind. A flow's stream is its index in the plan; other
# streams are `kind << STREAM_KIND_SHIFT | source << STREAM_NODE_BITS | destination`.
STREAM_NODE_BITS: Final = 14
STREAM_KIND_SHIFT: Final = 2 * STREAM_NODE_BITS
FLOW_STREAM: Final = 0
CLIENT_STREAM: Final = 1
REPORT_STREAM: Final = 2

# The source accepted submissions, created at `created + k * interval`. Flows record this when
# they hand the bundles to routing, which may be later. STORE records follow for each fragment.
ACCEPT: Final = 1
REFUSE: Final = 2  # the source refused submissions; `reason` is REFUSED_*
STORE: Final = 3  # a new copy; `peer` is the previous hop, or -1 at the source
MERGE: Final = 4  # a transfer matched a stored copy, whose depth becomes the maximum of both
DUPLICATE: Final = 5  # a transfer matched a delivered submission; acknowledged, not stored
DECLINE: Final = 6  # custody refused for lack of storage
COMMIT: Final = 7  # every earlier record is durable in plan time
SIGNAL: Final = 8  # a custody signal was issued to `peer`
# A routing decision; `reason` is QUEUED_*. The bundles wait for `peer` until their next QUEUE,
# FORWARD or RELEASE record, or a restart. If `reason` is HELD_* they are held: for storage at
# `peer` (-1 in format 1), or without a next hop (-1).
QUEUE: Final = 9
# Bundles entered the LTP block `session`, whose first segment starts at this time. `depth` is the
# transfer's depth; `attempt` counts this copy's earlier transfers.
FORWARD: Final = 10
RELEASE: Final = 11  # a copy was deleted; `reason` is RELEASED_*
# Follows the RELEASE of an expired copy; the report's STORE follows it. `is_unforwarded` is 1 if
# the report states that no copy went on from this node.
EXPIRE: Final = 12
DELIVER: Final = 13  # first handover of whole submissions to the application
REPORT: Final = 14  # an expiry report about these submissions reached its report-to node
CORRUPT: Final = 15  # a payload failed verification and could not be repaired
RESERVE: Final = 16  # storage reserved (`size` > 0) or returned (`size` < 0) for a partial block
# Back-to-back segments radiated from `start` to `end`; the last one began at `last_start`. `size`
# includes LTP headers and `data_size` does not. `use` is USE_*.
TRANSMIT: Final = 17
# Surviving segments of the TRANSMIT record (`link`, `start`), of `size` bytes in all. The first
# began at `first_start`; the last ended at `end` and arrived at `arrival`. `redundant_size` is
# the block data among them that the node already had. In a paced run `wall_delay` is the wall time
# in nanoseconds from departure to arrival, without pauses, else 0. Not part of the digest: it
# depends on batching.
RECEIVE: Final = 18
# An LTP report answered a checkpoint after `round_trip`, where the plan predicts `expected`.
# `missing_size` of the `scope_size` bytes that it covers were not received.
FEEDBACK: Final = 19
TIMEOUT: Final = 20  # `timer` is TIMER_*; `resent` is 1 if it caused a retransmission
CANCEL: Final = 21  # an LTP session was cancelled; `reason` is the RFC 5326 code
CRASH: Final = 22  # scripted crash: state changes after the last COMMIT are discarded
# The node restarted with empty queues and no reservations, and holds exactly the copies in the
# RECOVER records that follow. Unless `scripted`, records before this one may be missing, from
# some point after the last surviving COMMIT.
RESTART: Final = 23
RECOVER: Final = 24
HELD: Final = 25  # a copy still stored when the run ended; `state` is STATE_*
END: Final = 26  # the last record of a complete ledger
# `size` bytes of a client's payload failed verification, and an intact copy replaced them. Before
# format 3, the record also covers generated payloads.
REPAIR: Final = 27
# `size` bytes of generated payloads were written from their definition, and not as received from
# `peer` (-1 for bytes that were already stored). `cause` is LOST_*.
REGENERATE: Final = 28
FAILURE: Final = 29  # an unscripted failure affected this node; `cause` is FAILED_*
# The class queue in `reason` has a new next hop or state. This applies to its waiting bundles as a
# QUEUE record would; expedited bundles get those instead whenever `peer` changes.
ROUTE: Final = 31
# The services of new client submissions or reports, if a link policy names both of their nodes.
# Releases up to 0.5.0 do not write it.
SERVICES: Final = 32
# These describe the host and not the emulated network, so they are not part of the digest.
HOST_KINDS: Final = (REPAIR, REGENERATE, FAILURE)

# In ascending order of the evidence that the audit requires.
LOST_IN_TRANSIT: Final = 0  # the frame was resent without its bytes, or its sender ended
LOST_AT_RECEIVER: Final = 1  # the bytes were for an earlier process or store of this node
LOST_UNSENT: Final = 2  # the sender emitted the frame without its bytes
LOST_DAMAGED: Final = 3  # the stored bytes failed verification

FAILED_PROCESS: Final = 0  # the node's process was restarted
FAILED_STORE: Final = 1  # its store lacked payload bytes, as after a rebuild from the mirror
FAILED_CONNECTION: Final = 2  # its host had to connect to the host of `peer` again

REFUSED_STORAGE: Final = 0
REFUSED_DOWN: Final = 1

BASIS_SHIFT: Final = 8  # a QUEUED_* reason has the router's BASIS_* value from this bit on
QUEUE_INDEX_SHIFT: Final = 16  # and the index of its class queue, or 0, from this bit on
QUEUED_NEW: Final = 0
QUEUED_CONTACT_ENDED: Final = 1
QUEUED_CUSTODY_TIMEOUT: Final = 2
QUEUED_SESSION_CANCELLED: Final = 3
QUEUED_NEIGHBOR_FULL: Final = 4
QUEUED_NEIGHBOR_SILENT: Final = 5
QUEUED_RETRY: Final = 6
QUEUED_RECOVERED: Final = 7
QUEUED_OVERBOOKED: Final = 8
HELD_NO_ROUTE: Final = 9
HELD_NEIGHBOR_FULL: Final = 10
HELD_DEFERRED: Final = 11  # a timely route exists, and the router waits before using it
QUEUED_EXCHANGE: Final = 12  # under an eviction request, whatever the route
# A ROUTE record with this reason adds `peer` to the next hops of an expedited class queue. A QUEUE
# record with it names the bundles that `peer` takes, and that have waited for it since then.
QUEUED_ADDITIONAL_HOP: Final = 13
QUEUED_LATE: Final = 14  # it cannot meet its deadline, and is routed by its expiry

RELEASED_CUSTODY: Final = 0  # `peer` signalled `custody_id`, a transfer of depth `depth`
RELEASED_DELIVERED: Final = 1  # after DELIVER, or after REPORT for an expiry report
RELEASED_EXPIRED: Final = 2
RELEASED_CORRUPT: Final = 3  # after CORRUPT; EXPIRE and the report follow as for an expiry

STATE_NO_ROUTE: Final = 0
STATE_QUEUED: Final = 1
STATE_NEIGHBOR_FULL: Final = 2
STATE_UNCONFIRMED: Final = 3  # forwarded, with no custody signal yet
STATE_AT_DESTINATION: Final = 4  # waiting for other fragments or for the application
STATE_HANDED_OVER: Final = 5  # delivered, with no acknowledgement from the client yet

USE_FIRST: Final = 0  # first transmission of a block of bundles with `attempt` 0
USE_REPAIR: Final = 1  # data that a report listed as missing
USE_CHECKPOINT_RESEND: Final = 2
USE_CUSTODY_RESEND: Final = 3  # first transmission of a block of bundles with `attempt` > 0
USE_CONTROL: Final = 4  # reports, acknowledgements, cancellations and custody signals
USE_CONTROL_RESEND: Final = 5

CANCELLED_NO_STORAGE: Final = 4  # the RFC 5326 reason with which a receiver refuses a block

TIMER_CHECKPOINT: Final = 0
TIMER_REPORT: Final = 1
TIMER_CANCEL: Final = 2
TIMER_CUSTODY: Final = 3
TIMER_INACTIVITY: Final = 4

_SUBMISSIONS: Final = ("stream", "first", "count")
_BUNDLES: Final = (*_SUBMISSIONS, "offset", "length")
_TRANSFER: Final = (*_BUNDLES, "peer", "depth", "custody_id")
_OFFER: Final = (*_SUBMISSIONS, "size", "destination", "priority", "created", "interval")

FIELDS: Final[dict[int, tuple[str, ...]]] = {
    ACCEPT: (*_OFFER, "lifetime", "report_to"),
    REFUSE: (*_OFFER, "reason"),
    STORE: _TRANSFER,
    MERGE: _TRANSFER,
    DUPLICATE: _TRANSFER,
    DECLINE: _TRANSFER,
    COMMIT: (),
    SIGNAL: ("peer", "custody_id", "count", "accepted"),
    QUEUE: (*_BUNDLES, "peer", "priority", "link_mask", "projected_arrival", "reason"),
    FORWARD: (*_TRANSFER, "session", "attempt"),
    RELEASE: (*_TRANSFER, "reason"),
    EXPIRE: (*_BUNDLES, "peer", "state", "report_stream", "report_sequence", "is_unforwarded"),
    DELIVER: (*_SUBMISSIONS, "size", "missing_size"),
    REPORT: (*_SUBMISSIONS, "reporter", "report_stream", "report_sequence"),
    CORRUPT: _SUBMISSIONS,
    RESERVE: ("peer", "session", "size"),
    TRANSMIT: (
        "link",
        "start",
        "end",
        "last_start",
        "size",
        "data_size",
        "segment_count",
        "priority",
        "use",
        "session",
    ),
    RECEIVE: (
        "link",
        "start",
        "first_start",
        "end",
        "arrival",
        "size",
        "redundant_size",
        "wall_delay",
    ),
    FEEDBACK: ("peer", "session", "round_trip", "expected", "scope_size", "missing_size"),
    TIMEOUT: ("peer", "session", "timer", "resent"),
    CANCEL: ("peer", "session", "is_sender", "reason"),
    CRASH: (),
    RESTART: ("incarnation", "scripted"),
    RECOVER: (*_BUNDLES, "peer", "depth"),
    HELD: (*_BUNDLES, "peer", "state"),
    END: ("peak_storage",),
    ROUTE: ("peer", "projected_arrival", "reason"),
    SERVICES: (*_SUBMISSIONS, "source_service", "destination_service"),
    REPAIR: ("size",),
    REGENERATE: ("size", "peer", "cause"),
    FAILURE: ("peer", "cause"),
}
