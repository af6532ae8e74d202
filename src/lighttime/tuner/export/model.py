"""Settings regrouped by node and neighbor, as flight software takes them."""

import csv
import io
import math
import re
from collections.abc import Callable
from dataclasses import dataclass
from typing import Final, NamedTuple

from lighttime.plan.constants import PRIORITY_NAMES, SECOND
from lighttime.plan.csv_text import escape_formula
from lighttime.plan.cursor import compute_volume
from lighttime.plan.model import Flow, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.ltp.parameters import HopParameters
from lighttime.scenario.resolve import resolve_plan
from lighttime.solvers.derived_hops import count_attempts
from lighttime.solvers.derived_profiles import HopProfile, build_hop_profiles
from lighttime.tuner.export.bundles import BundleMix, build_bundle_mix
from lighttime.tuner.export.restrictions import remove_parallel_contacts, remove_storage_limits

HOST: Final = "127.0.0.1"
FLOWS_NAME: Final = "flows.csv"
COMMON_LOSSES: Final = [
    "Lifetimes and the maximum bundle size: the sending application must apply those of flows.csv.",
    "Custody: a node releases a bundle when LTP has delivered it to the next hop.",
    "Link policies, transit = false and green parts are neither exported nor in the trials.",
    "Plan updates: every node knows the final schedule from the start.",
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
    window_size: int  # outbound


@dataclass(frozen=True)
class ExportedNode:
    index: int
    number: int
    storage: int
    services: list[int]
    spans: list[ExportedSpan]


def format_flow_name(flow: Flow) -> str:
    """Return the name of `flow` in `flows.csv`, whose line breaks are line feeds."""
    return re.sub(r"\r\n?", "\n", escape_formula(flow.name))


def compute_window_size(plan: Plan, settings: Settings, hop: HopProfile, bundles: BundleMix) -> int:
    """Return the unacknowledged bytes that keep `hop` busy, with one bundle per LTP session."""
    max_size = int(bundles.sizes.max())
    segment_count = math.ceil(max_size / settings.ltp.segment_size)
    parameters = HopParameters(plan, settings, hop.source, hop.destination)
    loss = parameters.compute_segment_loss(max_size, hop.loss)
    round_count = count_attempts(loss, 0.5 / segment_count)
    airtime = hop.unanswered_airtime + round_count * parameters.fixed_timeout
    return compute_volume(airtime, hop.max_rate) + 2 * max_size


class ExportModel:
    """`settings` must have a session limit for every hop and a budget for every node.

    Bundles suit the routes of `trial_plan`: that of `restrict_scenario`, unless `plan` is it.
    """

    def __init__(self, plan: Plan, settings: Settings, trial_plan: Plan | None = None) -> None:
        contact_count, plan = len(plan.contacts.start), remove_parallel_contacts(plan)
        count = contact_count - len(plan.contacts.start)
        self.plan_losses = [
            f"{count} contacts that overlap a larger one on a parallel link"
        ] * bool(count)
        self.plan = resolve_plan(plan, settings)
        self.trial_priorities = [flow.priority for flow in (trial_plan or plan).flows]
        self.settings = settings
        self.bundles = build_bundle_mix(trial_plan or remove_storage_limits(self.plan), settings)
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

    def format_flows(self, get_columns: Callable[[Flow], dict[str, object]]) -> str:
        """Return what applications must apply, as CSV. `get_columns` adds or replaces columns."""
        nodes = self.plan.nodes
        rows = [
            {
                "flow": format_flow_name(flow),
                "source": f"ipn:{nodes[flow.source.node].number}.{flow.source.service}",
                "destination": (
                    f"ipn:{nodes[flow.destination.node].number}.{flow.destination.service}"
                ),
                "priority": PRIORITY_NAMES[flow.priority],
                "lifetime_s": math.ceil(flow.lifetime / SECOND),
                "max_bundle_size": max_size,
            }
            | get_columns(flow)
            for flow, max_size in zip(self.plan.flows, self.bundles.max_sizes, strict=True)
        ]
        text = io.StringIO()
        writer = csv.DictWriter(text, rows[0], lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)
        return text.getvalue()

    def _build_span(
        self, node: int, peer: int, outbound: HopProfile | None, inbound: HopProfile | None
    ) -> ExportedSpan:
        parameters = HopParameters(self.plan, self.settings, node, peer)
        peer_parameters = HopParameters(self.plan, self.settings, peer, node)
        hops = [hop for hop in (outbound, inbound) if hop]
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
            export_sessions=parameters.max_sessions if outbound else 1,
            import_sessions=peer_parameters.max_sessions if inbound else 1,
            window_size=compute_window_size(self.plan, self.settings, hops[0], self.bundles),
        )
