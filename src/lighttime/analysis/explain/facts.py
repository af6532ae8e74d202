"""What the ledger and the contacts record about a wait. None of it claims a cause."""

from collections.abc import Iterator
from typing import Final

import numpy as np

from lighttime.analysis.explain.advice import format_bundle
from lighttime.analysis.explain.diagnosis import FailureClassifier
from lighttime.analysis.explain.failure import MissedBundle, Visit
from lighttime.analysis.explain.timers import TimerStorm
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.formatting import format_percent, join_names
from lighttime.analysis.metrics.outcomes import Outcome
from lighttime.analysis.summary import CAUSE_DESCRIPTIONS
from lighttime.ledger import schema
from lighttime.plan.constants import SECOND, UNLIMITED
from lighttime.plan.fragments import get_fragment_limit
from lighttime.plan.model import ContactTable
from lighttime.plan.units import describe_duration, describe_size, format_count
from lighttime.protocol.custody.budget import StorageBudget, find_largest_bundle

# Senders count their bytes in flight, so they stop before a node reaches its limit.
_FULL_FRACTION: Final = 0.95
_MIN_REPORTED_RESERVE_FRACTION: Final = 0.1
_MAX_LINE_COUNT: Final = 3  # of each kind
_BITS_PER_BYTE: Final = 8


def _compute_shared_limit(run: FinishedRun, node: int) -> int:
    """Return the storage budget of `node` less its reserves."""
    largest_bundle = find_largest_bundle(run.plan, run.run_config.settings.max_bundle_size)
    return StorageBudget(run.plan.nodes[node].storage_bytes, largest_bundle).shared_limit


def is_store_full(run: FinishedRun, node: int) -> bool:
    """Return whether `node` ever lacked space for one more of the largest bundles."""
    peak = run.summary.nodes[node].peak_storage_bytes
    if 4 * peak < run.plan.nodes[node].storage_bytes:
        return False
    limit = _compute_shared_limit(run, node)
    max_size = run.run_config.settings.max_bundle_size
    sizes = (min(flow.max_size, get_fragment_limit(max_size, flow)) for flow in run.plan.flows)
    largest_size = max(sizes, default=0)
    return peak >= max(limit // 2, round(_FULL_FRACTION * limit) - largest_size, 1)


def measure_volume(
    run: FinishedRun, table: ContactTable, hop: tuple[int, int], start: int, end: int
) -> float:
    """Return the bytes that the contacts of `table` on `hop` carry during `start:end`."""
    rows = run.find_contacts(table, hop, start, end)
    durations = table.end[rows].clip(max=end) - table.start[rows].clip(start)
    return float(durations / SECOND @ table.rate[rows]) / _BITS_PER_BYTE


def _measure_sent_size(run: FinishedRun, hop: tuple[int, int], start: int, end: int) -> float:
    bursts = run.read_records(schema.TRANSMIT, hop[0])
    bursts = bursts[(bursts.end > start) & (bursts.start < end)]
    bursts = bursts[run.plan.link_destination[bursts.link] == hop[1]]
    overlaps = bursts.end.clip(max=end) - bursts.start.clip(start)
    return float(bursts.size @ (overlaps / (bursts.end - bursts.start)))


def describe_storage(run: FinishedRun, node: int) -> list[str]:
    """Describe the peak use of `node`, and its reserves if they are large."""
    capacity, peak = run.plan.nodes[node].storage_bytes, run.summary.nodes[node].peak_storage_bytes
    if capacity >= UNLIMITED:
        return []
    lines = [
        f"{run.get_name(node)} held up to {describe_size(peak)} of its {describe_size(capacity)}."
    ]
    reserve = capacity - _compute_shared_limit(run, node)
    if reserve >= _MIN_REPORTED_RESERVE_FRACTION * capacity:
        lines.append(
            f"{describe_size(reserve)} of the budget is reserved for expedited bundles and "
            "against deadlock. The reserves grow with the largest bundle."
        )
    return lines


def describe_storm(run: FinishedRun, storm: TimerStorm) -> list[str]:
    link = run.summary.links[storm.link]
    assumed, actual = map(describe_duration, (storm.assumed_round_trip, storm.actual_round_trip))
    lines = [
        f"The timers assume a round trip of {assumed}. It takes up to {actual}, plus any wait "
        "for a return contact.",
        f"{format_count(storm.timeout_count, 'timeout')} resent "
        f"{describe_size(link.spurious_bytes)} that {link.destination} already had: "
        f"{format_percent(link.spurious_bytes, link.sent_bytes)} of what the link sent.",
    ]
    if storm.custody_timeout and storm.assumed_round_trip >= storm.actual_round_trip:
        timeout = describe_duration(storm.custody_timeout)
        lines.insert(1, f"Custody times out after {timeout}, even during an LTP repair.")
    return lines


def _describe_hops(run: FinishedRun, visit: Visit, destination: int, period: str) -> Iterator[str]:
    """Describe the use of the largest hops from the node of `visit`, and of its next hop."""
    plan, node, window = run.plan, visit.node, (visit.start, visit.end)
    peers = np.unique(plan.link_destination[plan.get_outbound_links(node)]).tolist()
    peers = [peer for peer in peers if peer == destination or plan.nodes[peer].transit]
    planned = {peer: measure_volume(run, plan.contacts, (node, peer), *window) for peer in peers}
    peers.sort(key=lambda peer: (peer != visit.peer, -planned[peer]))
    for peer in [peer for peer in peers if planned[peer]][:_MAX_LINE_COUNT]:
        hop, contacts = (node, peer), run.run_config.actual
        sizes = _measure_sent_size(run, hop, *window), measure_volume(run, contacts, hop, *window)
        sent, actual = map(describe_size, sizes)
        text = f"{period} {run.format_hop(*hop)} sent {sent} on contacts that can carry {actual}"
        if actual != describe_size(planned[peer]):
            text += f" of the planned {describe_size(planned[peer])}"
        if loss := contacts.loss[run.find_contacts(contacts, hop, *window)].max(initial=0):
            text += f", with a segment loss of up to {100 * loss:.3g}%"
        yield f"{text}."
    if visit.start < visit.end and not any(planned.values()):
        yield f"{period} {run.get_name(node)} had no onward contact."


def describe_full_sender(run: FinishedRun, node: int, destination: int, end: int) -> list[str]:
    """Describe the storage of `node`, and the largest outage or the use of its next hops."""
    outages, lines = run.outages, describe_storage(run, node)
    seconds = (outages.end.clip(max=end) - outages.start).clip(0) / SECOND
    peers = np.unique(run.read_records(schema.QUEUE, node).peer).tolist()
    links = [link for peer in peers for link in run.plan.find_links(node, peer)]
    volumes = seconds * outages.rate * np.isin(outages.link, links)
    if volumes.any():
        row = int(volumes.argmax())
        return [*lines, f"{run.format_link(outages.link[row])} {run.describe_outage(row)}."]
    period = f"Until {run.format_time(end)}"
    return [*lines, *_describe_hops(run, Visit(node, -1, 0, end, 0), destination, period)]


def describe_downtimes(
    run: FinishedRun, nodes: list[int], periods: list[tuple[int, int]]
) -> list[str]:
    """Describe the first downtimes of `nodes` that touch one of `periods`."""
    lines = []
    for crash in run.run_config.crashes:
        restart = crash.time + crash.downtime
        overlaps = (crash.time <= end and start <= restart for start, end in periods)
        if crash.node in nodes and any(overlaps):
            interval = run.format_interval(crash.time, restart)
            lines.append(f"{run.get_name(crash.node)} was down {interval}.")
    return lines[:_MAX_LINE_COUNT]


def describe_wait(classifier: FailureClassifier, bundle: MissedBundle) -> list[str]:
    """Describe where `bundle` waited, and the hops, downtimes and full stores around it."""
    run = classifier.run
    visit = classifier.find_main_visit(bundle)
    name, bundle_id = run.get_name(visit.node), format_bundle(run.plan, bundle)
    interval = run.format_interval(visit.start, visit.end)
    period = "In that time"
    if bundle.is_late:
        lines = [f"{bundle_id} waited longest at {name}, {interval}."]
    elif bundle.outcome == Outcome.REFUSED:
        reason = CAUSE_DESCRIPTIONS[bundle.cause.name.lower()]
        lines = [f"{name} refused {bundle_id} at {run.format_time(visit.end)}: {reason}."]
        period = "Until then"
    else:
        state = CAUSE_DESCRIPTIONS[classifier.locate_missing_fragment(bundle).cause.name.lower()]
        lines = [f"{bundle_id} was at {name} {interval}. Its last state: {state}."]
    lines += _describe_hops(run, visit, bundle.destination, period)
    visits = classifier.list_visits(bundle)
    if visits[0].depth >= 2 * len(names := {run.get_name(item.node) for item in visits}):
        lines.append(f"It made {visits[0].depth:,} hops among {join_names(sorted(names))}.")
    nodes = [visit.node, *run.plan.get_neighbors(visit.node)]
    lines += describe_downtimes(run, nodes, [(visit.start, visit.end)])
    full_nodes = [node for node in nodes if is_store_full(run, node)]
    return lines + [describe_storage(run, node)[0] for node in full_nodes[:_MAX_LINE_COUNT]]
