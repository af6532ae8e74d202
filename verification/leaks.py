"""Leak checks on the internal state of an `EmulatedNode` at the end of a run."""

from collections import Counter
from collections.abc import Iterator

from lighttime.emulator.node import EmulatedNode


def find_accounting_errors(node: EmulatedNode) -> Iterator[str]:
    """Name each counter that differs from the objects that it counts. Valid after any event."""
    agent, payloads = node.agent, node.payloads
    index = payloads.index
    ranges = [
        bundle_range
        for holding in agent.custodian.holdings.values()
        for bundle_range in holding.ranges
    ]
    spans = [neighbor.span for neighbor in agent.neighbors.values()]
    imports = {
        (span.peer, session.session): session
        for span in spans
        for session in span.imports.sessions.list_sessions()
        if not session.is_delivered
    }
    stored_size = sum(bundle_range.get_charge() for bundle_range in ranges)
    for backlog_slice in agent.list_slices():
        stored_size += backlog_slice.stored_size if backlog_slice.ranges else 0
        ranges += backlog_slice.ranges
    reserved_size = sum(session.reservation.size for session in imports.values())
    if agent.custodian.budget.used != stored_size + reserved_size:
        yield "storage budget"
    if any(bundle_range.owner is None for bundle_range in ranges):
        yield "range without an owner"
    imports |= {(span.peer, number): None for span in spans for number in span.imports.buffered}
    if any(spool.is_imported and key not in imports for key, spool in payloads._spools.items()):
        yield "spool without an import session"
    exports = [export for span in spans for export in span.exports.sessions.list_sessions()]
    if payloads._outbound.keys() - {export.session for export in exports}:
        yield "pinned payloads without an export session"

    references = Counter()
    locations = index.list_locations()  # applies the deferred removals, which retire extents
    extents = set(node.committer._retired_extents + index.retired_extents)
    implicit_references = {}
    for backlog_slice in agent.list_slices():
        for location in backlog_slice._backlog._index.decode_locations(backlog_slice.rows):
            locations.append(location)
            implicit_references[location.extent_position] = 1
    pins = [(location, location.count) for location in locations]
    pins += [(pinned, 1) for block in payloads._outbound.values() for pinned in block.locations]
    for location, count in pins:
        references[location.extent_position] += count
        extents.add((location.extent_position, location.extent_size))
    for spool in payloads._spools.values():
        references[spool.position] += 1
        extents.add((spool.position, spool.size))
    if references != implicit_references | index._references:
        yield "extent reference counts"
    store = node.committer.store
    store.allocate_extent(0)  # ends recovery and reclaims the freed extents
    if store._allocator.used_size != sum(size for _, size in extents):
        yield "allocated extents"


def find_residual_state(node: EmulatedNode) -> Iterator[str]:
    """Name each resource that is still in use. A drained network has none."""
    budget = node.agent.custodian.budget
    resources = [
        ("storage", budget.used or any(account.usage for account in budget.accounts.values())),
        ("assemblies", node.agent.delivery._assemblies),
        ("payload extents", node.payloads.index._references),
        ("spools", node.payloads._spools),
    ]
    for neighbor in node.agent.neighbors.values():
        span = neighbor.span
        resources += [
            ("export sessions", span.exports.sessions.count or any(span.session_counts)),
            ("import sessions", span.imports.sessions.count),
            ("reservations", neighbor._advertiser.reserved_size),
            ("buffered segments", span.imports.buffered),
            ("export cancellations", span.exports.cancellations.requests),
            ("import cancellations", span.imports.cancellations.requests),
            ("transfers", neighbor.transfers.transfers),
            ("bytes in flight", len(neighbor.back_pressure.credit._in_flight)),
            ("backlog", neighbor.hop.queues or any(neighbor.hop.state.backlog)),
        ]
    return (name for name, is_used in resources if is_used)
