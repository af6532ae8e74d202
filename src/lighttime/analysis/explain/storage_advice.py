"""The evidence of what filled a relay or a source."""

from typing import Final

import numpy as np

from lighttime.analysis.explain.advice import Advice
from lighttime.analysis.explain.decisions import measure_decisions
from lighttime.analysis.explain.diagnosis import FailureClassifier
from lighttime.analysis.explain.failure import UndeliveredBundle
from lighttime.analysis.explain.losses import select_gap_reports
from lighttime.analysis.explain.shortfalls import describe_shortfall, find_shortfall
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.formatting import format_percent
from lighttime.ledger import schema
from lighttime.plan.constants import SECOND
from lighttime.plan.units import describe_duration, describe_size

_MIN_REPORTED_RESERVE_FRACTION: Final = 0.1
_PEAK_FRACTION: Final = 0.9
_MIN_ROUTED_FRACTION: Final = 0.1  # of the bytes routed to the node's busiest next hop
_MIN_REPAIR_FRACTION: Final = 0.25  # of the storage budget


def list_main_next_hops(run: FinishedRun, node: int) -> list[int]:
    """Return the peers to which `node` routed a significant part of its bytes, busiest first."""
    decisions = measure_decisions(run, node, lambda kind: run.read_records(kind, node))
    decisions = decisions[decisions.peer >= 0]
    sizes = np.bincount(decisions.peer, decisions.size, minlength=1)
    return [
        peer
        for peer in (-sizes).argsort(kind="stable").tolist()
        if sizes[peer] > _MIN_ROUTED_FRACTION * sizes.max()
    ]


def _find_largest_outage(run: FinishedRun, node: int, peers: list[int], end: int) -> int | None:
    """Return the row of the outage toward `peers` that removed the most volume before `end`."""
    outages = run.outages
    rows = [row for peer in peers for row in run.find_contacts(outages, (node, peer), 0, end)]
    seconds = (np.minimum(outages.end[rows], end) - outages.start[rows]) / SECOND
    return rows[(seconds * outages.rate[rows]).argmax()] if rows else None


def _describe_repair_backlog(run: FinishedRun, node: int, peer: int) -> str | None:
    """Describe the blocks that awaited repairs to `peer`, if they took much of the budget."""
    reports = select_gap_reports(run, node, peer)
    forwards = run.read_records(schema.FORWARD, node)
    forwards = forwards[forwards.peer == peer]
    damaged = forwards[np.isin(forwards.session, reports.session)]
    if not len(damaged):
        return None
    round_trip = int(np.median(reports.round_trip))
    sizes = np.append(0, (damaged.count * damaged.length).cumsum())
    backlog = sizes[1:] - sizes[damaged.time.searchsorted(damaged.time - round_trip)]
    if backlog.max() < _MIN_REPAIR_FRACTION * run.plan.nodes[node].storage_bytes:
        return None
    return (
        f"{format_percent(sizes[-1], int(forwards.count @ forwards.length))} of the data on "
        f"{run.format_hop(node, peer)} was in blocks that lost segments. Each repair kept its "
        f"bundles in storage for another round trip of {describe_duration(round_trip)} (median), "
        "plus any wait for a contact."
    )


def describe_full_relay(classifier: FailureClassifier, node: int) -> Advice:
    run = classifier.run
    capacity = run.plan.nodes[node].storage_bytes
    name, budget = run.get_name(node), describe_size(capacity)
    peak = describe_size(run.summary.nodes[node].peak_storage_bytes)
    storage = run.read_storage(node)
    # One storage class can be full well below the node's budget.
    level = min(classifier.compute_full_level(node), _PEAK_FRACTION * storage.usage.max(initial=0))
    full_times = storage.time[storage.usage >= level]
    full_time = int(full_times.min(initial=run.end_time))
    since = f" from {run.format_time(full_time)}" if len(full_times) else ""
    evidence = [
        f"{name} held up to {peak} of its {budget} and limited new custody{since}, so the "
        "backlog moved upstream."
    ]
    reserve = capacity - classifier.compute_shared_limit(node)
    if reserve >= _MIN_REPORTED_RESERVE_FRACTION * capacity:
        evidence.append(
            f"{describe_size(reserve)} of the budget is reserved for expedited bundles and "
            "against deadlock. The reserves grow with the largest bundle."
        )
    peers = list_main_next_hops(run, node)
    if (row := _find_largest_outage(run, node, peers, full_time)) is not None:
        evidence.append(f"{run.format_link(run.outages.link[row])} {run.describe_outage(row)}.")
    elif shortfall := find_shortfall(run, node, peers, 0, full_time):
        evidence.append(describe_shortfall(run, shortfall))
    else:
        backlogs = (_describe_repair_backlog(run, node, peer) for peer in peers)
        evidence += [*filter(None, backlogs)][:1]
    return Advice(f"Relay overflow at {name}", evidence)


def describe_full_destination(run: FinishedRun, bundle: UndeliveredBundle) -> Advice:
    node = run.plan.nodes[bundle.destination]
    size = describe_size(bundle.size)
    return Advice(
        f"Destination storage full at {node.name}",
        [f"{node.name} had no storage for submissions of {size}, so they stayed upstream."],
    )


def describe_full_source(classifier: FailureClassifier, bundle: UndeliveredBundle) -> Advice:
    run, node = classifier.run, bundle.node
    name, budget = run.get_name(node), describe_size(run.plan.nodes[node].storage_bytes)
    links = [run.summary.links[link] for link in run.plan.get_outbound_links(node)]
    evidence = [
        f"{name} refused submissions that did not fit its {budget}, for example at "
        f"{run.format_time(bundle.created)}.",
        f"It sent {describe_size(sum(link.sent_bytes for link in links))} on contacts "
        f"that can carry {describe_size(sum(link.capacity_bytes for link in links))}.",
    ]
    peers = list_main_next_hops(run, node)
    if bundle.size >= run.plan.nodes[node].storage_bytes:
        evidence[1] = f"That submission alone has {describe_size(bundle.size)}."
    elif peers and not classifier.routes.has_return_route(node, peers[0]):
        evidence.append(
            f"No planned route leads from {run.get_name(peers[0])} back to {name}. With no "
            f"custody signal, {name} keeps each bundle until it expires, even after its delivery."
        )
    elif shortfall := find_shortfall(run, node, peers, 0, bundle.created):
        evidence.append(describe_shortfall(run, shortfall))
    return Advice(f"Source storage full at {name}", evidence)
