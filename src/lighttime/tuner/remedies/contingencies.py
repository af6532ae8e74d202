"""The single lost pass, relay or station that hurts most."""

from dataclasses import dataclass
from typing import Final

from lighttime.analysis.trial.outcome import Outcome
from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.model import Plan
from lighttime.plan.units import format_duration
from lighttime.scenario.changes import Change

MAX_PASS_COUNT: Final = 8
MAX_NODE_COUNT: Final = 8


@dataclass(frozen=True)
class Contingency:
    kind: str  # "pass" or "node"
    description: str
    missed_count: int  # beyond that of the same sample without this loss, as is `missed_bytes`
    missed_bytes: int
    max_latency: int
    latency_ratio: float  # the largest ratio of a class's worst latency to that without this loss


def list_losses(plan: Plan, outcome: Outcome) -> list[Change]:
    """Return silent losses of the critical passes, and announced ones of the busiest relays."""
    changes = {}
    for item in outcome.critical_passes:
        node, peer = plan.link_source.item(item.link), plan.link_destination.item(item.link)
        links = tuple(sorted([item.link, *plan.find_links(peer, node)]))
        start = format_duration(item.start // SECOND * SECOND)
        text = f"the pass between {plan.nodes[node].name} and {plan.nodes[peer].name} at {start}"
        changes[links, item.start] = Change(text, (), "pass", links, outage=(item.start, item.end))
    losses = list(changes.values())[:MAX_PASS_COUNT]
    # Without a flow's own source or destination, the result needs no replay.
    endpoints = {end.node for flow in plan.flows for end in (flow.source, flow.destination)}
    own_bytes = [0] * len(plan.nodes)
    for flow in plan.flows:
        own_bytes[flow.source.node] += flow.count_bytes(plan.end)
    share = outcome.offered_bytes / max(1, sum(own_bytes))
    relayed = [
        sent - 2 * share * own for sent, own in zip(outcome.sent_bytes, own_bytes, strict=True)
    ]
    relays = [node for node, size in enumerate(relayed) if size > 0]
    relays = [node for node in relays if node not in endpoints] or relays
    for node in sorted(relays, key=lambda node: -relayed[node])[:MAX_NODE_COUNT]:
        links = (*plan.get_outbound_links(node), *plan.get_inbound_links(node))
        name = plan.nodes[node].name
        losses.append(Change(name, (), "node", links, outage=(0, NEVER), is_announced=True))
    return losses


def rank_contingencies(
    baseline: Outcome, losses: list[Change], outcomes: list[Outcome | None]
) -> list[Contingency]:
    """Return the finished replays of `losses`, worst first."""
    contingencies = [
        Contingency(
            loss.group,
            loss.description,
            max(0, outcome.missed_count - baseline.missed_count),
            max(0, outcome.missed_bytes - baseline.missed_bytes),
            outcome.max_latency,
            max(
                after.max_latency / before.max_latency if before.max_latency else 1
                for before, after in zip(baseline.classes, outcome.classes, strict=True)
            ),
        )
        for loss, outcome in zip(losses, outcomes, strict=True)
        if outcome
    ]
    return sorted(contingencies, key=lambda item: (-item.missed_bytes, -item.latency_ratio))
