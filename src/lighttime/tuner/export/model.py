"""Settings regrouped by node and neighbor, as flight software takes them."""

import csv
import io
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Final, NamedTuple

from lighttime.plan.constants import PRIORITY_NAMES, SECOND
from lighttime.plan.csv_text import escape_formula
from lighttime.plan.model import Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.ltp.parameters import HopParameters
from lighttime.scenario.resolve import resolve_plan
from lighttime.solvers.derived import compute_mean_bundle_size
from lighttime.solvers.derived_profiles import HopProfile, build_hop_profiles

HOST: Final = "127.0.0.1"
COMMON_LOSSES: Final = [
    "Lifetimes and the maximum bundle size: the sending application must apply those of flows.csv.",
    "Custody: a node releases a bundle when LTP has delivered it to the next hop.",
    "Link policies, transit = false and plan updates are not exported.",
    "Hops without a return contact: their LTP sessions never complete.",
    f"Addresses: a plan has none, so every link is UDP on {HOST}.",
]


class Export(NamedTuple):
    files: dict[str, str]  # text by relative path
    losses: list[str]
    plan_losses: list[str]


@dataclass(frozen=True)
class ExportedSpan:
    """Both directions between a node and one neighbor. A missing direction has rate 0."""

    peer_index: int
    peer_number: int
    delay: int
    outbound_rate: int
    inbound_rate: int
    timeout: int
    margin: int
    block_size: int
    inbound_block_size: int
    checkpoint_interval: int
    max_retries: int
    export_sessions: int
    import_sessions: int


@dataclass(frozen=True)
class ExportedNode:
    index: int
    number: int
    storage: int
    services: list[int]
    spans: list[ExportedSpan]


class ExportModel:
    """`settings` must have a session limit for every hop and a budget for every node."""

    def __init__(self, plan: Plan, settings: Settings) -> None:
        self.plan = resolve_plan(plan, settings)
        self.settings = settings
        self.mean_bundle_size = compute_mean_bundle_size(plan, settings.max_bundle_size)
        self._priority_count = max(1, len({flow.priority for flow in plan.flows}))
        hops = {(hop.source, hop.destination): hop for hop in build_hop_profiles(plan)}
        self.nodes = [
            ExportedNode(index, node.number, node.storage_bytes, [], [])
            for index, node in enumerate(self.plan.nodes)
        ]
        endpoints = {
            (endpoint.node, endpoint.service)
            for flow in plan.flows
            for endpoint in (flow.source, flow.destination, flow.report_to)
        }
        for node, service in sorted(endpoints):
            self.nodes[node].services.append(service)
        for node, peer in sorted({*hops, *(hop[::-1] for hop in hops)}):
            span = self._build_span(node, peer, hops.get((node, peer)), hops.get((peer, node)))
            self.nodes[node].spans.append(span)

    def format_flows(self, application_numbers: Sequence[int]) -> str:
        """Return the values that applications must apply, as CSV. The numbers are by node index."""
        text = io.StringIO()
        writer = csv.writer(text, lineterminator="\n")
        writer.writerow(
            ["flow", "source", "destination", "priority", "lifetime_s", "max_bundle_size"]
        )
        for flow in self.plan.flows:
            endpoints = (
                f"ipn:{application_numbers[endpoint.node]}.{endpoint.service}"
                for endpoint in (flow.source, flow.destination)
            )
            limits = -(-flow.lifetime // SECOND), self.settings.max_bundle_size
            name = escape_formula(flow.name)
            writer.writerow([name, *endpoints, PRIORITY_NAMES[flow.priority], *limits])
        return text.getvalue()

    def _build_span(
        self, node: int, peer: int, outbound: HopProfile | None, inbound: HopProfile | None
    ) -> ExportedSpan:
        parameters = HopParameters(self.plan, self.settings, node, peer)
        peer_parameters = HopParameters(self.plan, self.settings, peer, node)
        hops = [hop for hop in (outbound, inbound) if hop]
        # `max_sessions` applies to each priority; ION and HDTN have one limit for all of them.
        factor = self._priority_count
        return ExportedSpan(
            peer_index=peer,
            peer_number=self.plan.nodes[peer].number,
            delay=max(hop.delay for hop in hops),
            outbound_rate=outbound.max_rate if outbound else 0,
            inbound_rate=inbound.max_rate if inbound else 0,
            timeout=parameters.fixed_timeout,
            margin=parameters.margin,
            block_size=parameters.get_block_size(hops[0].max_rate, hops[0].loss, len(hops) > 1),
            inbound_block_size=peer_parameters.get_block_size(
                hops[-1].max_rate, hops[-1].loss, len(hops) > 1
            ),
            checkpoint_interval=parameters.checkpoint_interval,
            max_retries=parameters.max_retries,
            export_sessions=factor * parameters.max_sessions if outbound else 1,
            import_sessions=factor * peer_parameters.max_sessions if inbound else 1,
        )
