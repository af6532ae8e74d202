"""Conversion of flow and policy tables to the plan's flows and policies."""

import re
import unicodedata
from collections import Counter
from typing import Any

from lighttime.plan.constants import ALL_LINK_TYPES, NEVER, PRIORITY_NAMES, SECOND
from lighttime.plan.document import describe_unknown_name
from lighttime.plan.errors import InputError
from lighttime.plan.model import Endpoint, Flow, Plan, Policy
from lighttime.plan.submissions import MAX_FLOW_SUBMISSIONS, MAX_SUBMISSION_SIZE
from lighttime.plan.units import describe_size, format_duration
from lighttime.scenario.formats.times import MAX_PLAN_TIME
from lighttime.scenario.nodes import MAX_SERVICE, NodeResolver
from lighttime.scenario.schema import Entry, FlowTable, PolicyTable


def _find_endpoints(entry: Entry[Any], resolver: NodeResolver, *keys: str) -> list[Endpoint] | None:
    endpoints = []
    for key in keys:
        try:
            endpoints.append(resolver.find_endpoint(getattr(entry.table, key), MAX_SERVICE))
        except InputError as error:
            entry.report_problem(key, str(error))
    return endpoints if len(endpoints) == len(keys) else None


def _check_flow(entry: Entry[FlowTable]) -> None:
    table = entry.table
    if table.interval is None and table.count != 1:
        entry.report_problem("", "missing key 'interval'; only a flow with count 1 may omit it")
    if table.end is not None and table.end < table.start:
        entry.report_problem("end", "the flow ends before it starts")
    if table.size > MAX_SUBMISSION_SIZE:
        entry.report_problem("size", f"size exceeds {describe_size(MAX_SUBMISSION_SIZE)}")
    if table.green_size > table.size:
        entry.report_problem(
            "green_size", f"green_size {table.green_size} exceeds the payload size {table.size}"
        )


def derive_name_stem(description: str) -> str:
    return "-".join(re.findall(r"\w+", unicodedata.normalize("NFC", description).lower())) or "flow"


def _derive_flow_name(description: str, used_names: set[str | None], counts: Counter[str]) -> str:
    """Return an unused name. `counts` holds the last number that was tried for each stem."""
    name = stem = derive_name_stem(description)
    while name in used_names:
        counts[stem] = max(2, counts[stem] + 1)
        name = f"{stem}-{counts[stem]}"
    return name


def build_flows(
    entries: list[Entry[FlowTable]], plan: Plan, warnings: list[str]
) -> list[tuple[Flow, Entry[FlowTable]]]:
    """Return each valid flow, with a unique name, and the entry that declares it."""
    resolver = NodeResolver(plan.nodes)
    used_names = {entry.table.name for entry in entries}
    counts: Counter[str] = Counter()
    flows = {}
    for entry in entries:
        table = entry.table
        _check_flow(entry)
        report_key = "source" if table.report_to is None else "report_to"
        endpoints = _find_endpoints(entry, resolver, "source", "destination", report_key)
        if endpoints is None:
            continue
        source, destination, report_to = endpoints
        node_names = f"{plan.nodes[source.node].name} {plan.nodes[destination.node].name}"
        name = table.name or _derive_flow_name(table.description or node_names, used_names, counts)
        used_names.add(name)
        if name in flows:
            entry.report_problem("name", f"duplicate flow name {name!r}")
        interval = table.interval or SECOND
        end = plan.end if table.end is None else min(table.end, plan.end)
        if table.count:
            end = min(end, table.start + table.count * interval)
        flow = Flow(
            name=name,
            source=source,
            destination=destination,
            report_to=report_to,
            start=table.start,
            end=end,
            interval=interval,
            size=table.size,
            lifetime=min(table.lifetime or plan.end + SECOND, MAX_PLAN_TIME + SECOND),
            priority=PRIORITY_NAMES.index(table.priority),
            green_size=table.green_size,
            retry=table.retry,
            deadline=table.deadline or table.lifetime or NEVER,
        )
        if flow.count_submissions(plan.end) > MAX_FLOW_SUBMISSIONS:
            entry.report_problem(
                "interval", f"the flow exceeds {MAX_FLOW_SUBMISSIONS:,} submissions"
            )
        if table.start >= plan.end or table.start == table.end:
            reason = "it ends when it starts"
            if table.start >= plan.end:
                reason = f"the plan ends at {format_duration(plan.end)}, before it starts"
            warnings.append(
                f"{entry.locate_key()}: flow {name!r}: it submits nothing, because {reason}"
            )
        flows[name] = (flow, entry)
    return list(flows.values())


def build_policies(
    entries: list[Entry[PolicyTable]], plan: Plan, warnings: list[str]
) -> list[Policy]:
    resolver = NodeResolver(plan.nodes)
    flow_endpoints = {(flow.bundle_source, flow.destination) for flow in plan.flows}
    policies = []
    for entry in entries:
        link_mask = 0 if entry.table.link_types else ALL_LINK_TYPES
        for name in entry.table.link_types:
            if name in plan.link_types:
                link_mask |= 1 << plan.link_types.index(name)
            else:
                message = describe_unknown_name("link type", name, plan.link_types)
                warnings.append(f"{entry.locate_key('link_types')}: {message}")
        if not link_mask:
            warnings.append(
                f"{entry.locate_key('link_types')}: the policy permits no link, so bundles from "
                f"{entry.table.source} to {entry.table.destination} cannot leave {entry.table.node}"
            )
        if endpoints := _find_endpoints(entry, resolver, "node", "source", "destination"):
            target, source, destination = endpoints
            policies.append(Policy(target.node, source, destination, link_mask))
            if (source, destination) not in flow_endpoints:
                warnings.append(
                    f"{entry.locate_key()}: the policy matches no flow: none goes from "
                    f"{entry.table.source} to {entry.table.destination}"
                )
    return policies
