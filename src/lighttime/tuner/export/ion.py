"""Tuned settings as configuration files of ION 4.2."""

import math
from dataclasses import replace
from itertools import pairwise
from typing import Final

from lighttime.analysis.formatting import join_names
from lighttime.plan.constants import PRIORITY_NAMES, SECOND, UNLIMITED
from lighttime.plan.cursor import compute_volume
from lighttime.plan.fragments import MAX_UNFRAGMENTED_FACTOR, get_base_bundle_size
from lighttime.plan.model import Flow, Plan
from lighttime.plan.settings import Settings
from lighttime.replay.cancellations import MIN_ION_RETRIES
from lighttime.scenario.contact_list import Contact, list_table_contacts
from lighttime.scenario.formats.export import merge_adjacent_contacts, reduce_for_flight_software
from lighttime.scenario.formats.ion import format_ion
from lighttime.scenario.model import Scenario
from lighttime.tuner.export.ion_contacts import (
    format_closures,
    list_closures,
    list_ion_contacts,
)
from lighttime.tuner.export.ion_lifetimes import format_lifetimes
from lighttime.tuner.export.model import (
    COMMON_LOSSES,
    FLOWS_NAME,
    HOST,
    Export,
    ExportedNode,
    ExportModel,
)
from lighttime.tuner.export.next_hops import find_static_routes
from lighttime.tuner.export.ports import (
    PORTS,
    PortAllocator,
    PortSelector,
    PortsFile,
    select_direct_port,
)
from lighttime.tuner.export.start_script import build_overlay

_WORD_SIZE: Final = 8
_MEMORY_ALIGNMENT: Final = 16  # ION rejects a working memory of any other size
_MIN_HEAP_WORDS: Final = 5_000_000
_HEAP_BYTES_PER_SEGMENT: Final = 190
_HEAP_BYTES_PER_BUNDLE: Final = 1560
_HEAP_FACTOR: Final = 1.3 / 0.4  # the workbook's margin, over the usable share of the heap
_ROUND_TRIPS_PER_BLOCK: Final = 3  # including repairs
_BYTES_PER_CONTACT: Final = 2000  # an allowance in both the heap and the working memory
_MIN_WORKING_MEMORY: Final = 20_000_000
# One transaction segments a whole block, or suspends the timers of all sessions. The index of its
# log is in the SDR working memory, and takes about 1 kB per segment.
_SDR_BYTES_PER_SEGMENT: Final = 4000
_MIN_SDR_WORKING_MEMORY: Final = 4_000_000
# The largest values that ION accepts. Version 4.2.0 derives its limit on the repair rounds of a
# block from the first, and skips the command for the second, which later versions require.
_MAX_SEGMENT_LOSS_RATE: Final = 0.99
_MAX_REPAIR_ROUND_COUNT: Final = 256
_MIN_SEGMENT_SIZE: Final = (
    600  # above the 560 B of a block that ION keeps in its heap, and a header
)
_MAX_RECEIVER_NUMBER: Final = 2**32 - 1  # of a destination or a next hop
_FIRST_MEMORY_KEY: Final = 1000  # below ION's default and generated keys
_BUNDLES_PER_CONTACT: Final = 8
_MIN_BUNDLE_SIZE: Final = 1000
_MIN_STARTUP_SECONDS: Final = 3
_LOADING_SECONDS: Final = 1e-6  # per node and squared contact count

# ION 4.2.0 derives alternatives from each cached route once, and searches anew only if no cached
# route remains. The expiry of one route can therefore hide all later ones. Any change of the plan
# discards the cache; a loopback range affects no route.
_REFRESH_COMMANDS: Final = "@ +0\na range +3600 +3601 1 1 1\nd range +3600 1 1\n"
_REFRESH_SCRIPT: Final = r"""#!/bin/bash
# Makes ION discard its cached routes after the end of each contact.
# Run it in a node's directory, after `ionadmin ../contacts.ionrc`. It ends with the plan.
set -eu
epoch=$(sed -n 's|^@ \(.*\)-|\1 |p' ../contacts.ionrc)
epoch=$(date -u -d "${epoch:-now}" +%s)
refresh_time=0
for end in $(sed -n 's|^a contact [^ ]* +\([0-9]*\) .*|\1|p' ../contacts.ionrc | sort -nu); do
  due_time=$((epoch + end + 1))
  ((due_time > refresh_time)) || continue
  now=$(date +%s)
  ((due_time <= now)) || sleep $((due_time - now))
  refresh_time=$((due_time > now ? due_time : now))
  ionadmin ../refresh_routes.ionrc > /dev/null
done
"""
_CLOSURE_SCRIPT: Final = r"""#!/bin/bash
# Makes ION start no bundle in the last seconds of each contact in closures.txt, whose columns are
# the closure time and the contact's end, start, nodes and rate. Bundles in transmission continue.
# Run it in a node's directory, after `ionadmin ../contacts.ionrc`. It ends with the plan.
set -eu
epoch_line=$(grep '^@ .*/' ../contacts.ionrc) ||
  { echo "contacts.ionrc: the @ line needs a date" >&2; exit 1; }
epoch=$(date -u -d "$(tr '@-' '  ' <<< "$epoch_line")" +%s)
# ION observes a closure only if the hop has a later contact. No route uses one without a range.
last_contact='a contact 2038/01/19-03:14:00 2038/01/19-03:14:01'
ionadmin <(cut -d ' ' -f 4,5 closures.txt | sort -u | sed "s|.*|$last_contact & 1|") > /dev/null
while read -r closure_time end contact; do
  remaining_us=$(((epoch + closure_time) * 1000000 - $(date +%s%6N)))
  ((remaining_us <= 0)) || sleep "${remaining_us}e-6"
  # A revision at the contact's end would restart the transmitter.
  (($(date +%s) < epoch + end - 1)) || continue
  ionadmin <(printf '%s\n' "$epoch_line" "c contact +$contact 0.5") > /dev/null &
done < closures.txt
wait
"""

_LOSSES: Final = [
    "Storage: ION limits inbound and outbound data in files separately, in whole megabytes; each "
    "limit is set to the whole budget, and a relay can exceed them. Payloads that an application "
    "puts in the heap have their own limit, a fifth of heapWords.",
    "Priority: an urgent bundle waits for the bundle in transmission, and for the rest of its own "
    "block. The trials added the longest such wait to every hop.",
    "Routing: ION finds only one route per contact of the first hop, and does not avoid silent "
    "neighbors. A model of that search checked the planned contacts only.",
    "Anonymous bundles: ION loses those of a cancelled LTP session, such as in a silent outage or "
    "a deep fade. The trials counted them as undelivered.",
]


def _describe_priorities(model: ExportModel) -> list[str]:
    """Name the flows whose priority differs from the scenario's, if any."""
    changes = [
        f"{flow.class_name} {PRIORITY_NAMES[priority]}"
        for flow, priority in zip(model.plan.flows, model.trial_priorities, strict=True)
        if priority != flow.priority
    ]
    text = "Deadlines: ION ignores them, so flows.csv and the trials make "
    return [f"{text}{join_names(list(dict.fromkeys(changes)))}."] if changes else []


def _count_priorities(model: ExportModel) -> int:
    """Return the factor for `max_sessions`, which is per priority; a span has one limit."""
    return len(set(model.trial_priorities))


def _format_memory(model: ExportModel, node: ExportedNode) -> str:
    settings = model.settings
    segment_size = settings.ltp.segment_size
    block_sizes = [span.block_size for span in node.spans]
    block_sizes += [span.inbound_block_size for span in node.spans]
    # A block is closed by the first bundle that takes it beyond the aggregation threshold.
    max_block_size = max(block_sizes, default=0) + get_base_bundle_size(settings)
    bytes_in_flight = sum(
        2 * span.delay * (span.outbound_rate + span.inbound_rate) // (8 * SECOND) + max_block_size
        for span in node.spans
    )
    segment_count = min(node.storage, _ROUND_TRIPS_PER_BLOCK * bytes_in_flight) // segment_size
    plan_size = _BYTES_PER_CONTACT * len(model.plan.contacts.start)
    heap_size = _HEAP_BYTES_PER_SEGMENT * segment_count
    bundle_count = min(
        model.bundles.count_max_bundles(node.storage), int(model.bundles.counts.sum())
    )
    heap_size += _HEAP_BYTES_PER_BUNDLE * bundle_count
    heap_size = math.ceil(_HEAP_FACTOR * heap_size) + plan_size
    working_memory = _MIN_WORKING_MEMORY + plan_size + heap_size * 12 // 100
    session_count = sum(span.export_sessions + span.import_sessions for span in node.spans)
    session_count *= _count_priorities(model)
    sdr_memory = _MIN_SDR_WORKING_MEMORY
    sdr_memory += _SDR_BYTES_PER_SEGMENT * (max_block_size // segment_size + session_count)
    values = {
        "wmKey": _FIRST_MEMORY_KEY + 2 * node.index,
        "sdrWmKey": _FIRST_MEMORY_KEY + 2 * node.index + 1,
        "sdrName": f"node{node.number}",
        "configFlags": 15,
        "pathName": f"../node{node.number}",  # also valid in a receiver's own directory
        "heapWords": max(_MIN_HEAP_WORDS, heap_size // _WORD_SIZE),
        "wmSize": working_memory - working_memory % _MEMORY_ALIGNMENT,
        "sdrWmSize": sdr_memory - sdr_memory % _MEMORY_ALIGNMENT,
    }
    return "".join(f"{key} {value}\n" for key, value in values.items())


def _format_commands(
    model: ExportModel, node: ExportedNode, routes: list[str], select_port: PortSelector
) -> str:
    settings = model.settings
    megabytes = math.ceil(node.storage / 10**6)
    own_queue_seconds = math.ceil((settings.processing_delay + settings.timers.margin) / SECOND)
    aggregation_seconds = max(1, math.ceil(settings.ltp.aggregation_time / SECOND))
    ion = [f"1 {node.number} node{node.number}.ionconfig", "m horizon +0"]
    ion += [f"m inbound -1 {megabytes}", f"m outbound -1 {megabytes}", "s"]
    factor = _count_priorities(model)
    ltp = [f"1 {max(1, factor * sum(span.export_sessions for span in node.spans))}"]
    ltp += [f"m ownqtime {own_queue_seconds}", f"m maxseglossrate {_MAX_SEGMENT_LOSS_RATE}"]
    ltp.append(f"m maxrepairrounds {_MAX_REPAIR_ROUND_COUNT}")
    # If the range falls between adjacent contacts, ION ends the reception of the first after it
    # has started that of the second. Screening would then discard all segments of the second.
    ltp.append("m screening n")
    # Custody stays off: ION 4.2.0 gives its custody signals a lifetime of 3.6 s.
    bundle = ["1", "a scheme ipn 'ipnfw' 'ipnadminep'"]
    bundle += [f"a endpoint ipn:{node.number}.{service} q" for service in node.services if service]
    bundle += ["a protocol ltp", f"a induct ltp {node.number} ltpcli"]
    for span in node.spans:
        peer = span.peer_number
        port = select_port(node.index, span.peer_index, PORTS.start + span.peer_index)
        queue_seconds = math.ceil(2 * (settings.processing_delay + span.margin) / SECOND)
        queue_seconds -= 2 * (own_queue_seconds // 2)  # ION adds two halves, each rounded down
        ltp += [
            f"a span {peer} {factor * span.export_sessions} {factor * span.import_sessions} "
            f"{settings.ltp.segment_size} {span.block_size} {aggregation_seconds} "
            f"'udplso {HOST}:{port}' "
            f"{max(1, queue_seconds)}",
            f"m span {peer} maxretries {max(MIN_ION_RETRIES, span.max_retries)}",
        ]
        bundle += [f"a outduct ltp {peer} ltpclo", f"a plan ipn:{peer}.0"]
        bundle.append(f"a planduct ipn:{peer}.0 ltp {peer}")
    ltp.append(f"s 'udplsi {HOST}:{PORTS.start + node.index}'")
    sections = {"ionadmin": ion, "ionsecadmin": ["1"], "ltpadmin": ltp, "bpadmin": [*bundle, "s"]}
    if routes:
        sections["ipnadmin"] = routes
    return "\n".join(
        "\n".join([f"## begin {program}", *lines, f"## end {program}", ""])
        for program, lines in sections.items()
    )


def _list_divided_passes(plan: Plan) -> list[list[Contact]]:
    """Return the exported contacts of each pass that has several."""
    passes: list[list[Contact]] = []
    for previous, part in pairwise([None, *list_ion_contacts(plan)]):
        assert part is not None
        if not (previous and previous[:2] == part[:2] and previous.end == part.start):
            passes.append([])
        passes[-1].append(part)
    return [item for item in passes if len(item) > 1]


def find_max_ion_bundle_size(plan: Plan, settings: Settings) -> int:
    """Return the bundle size to which exported passes of several contacts limit the traffic.

    ION sends a bundle in one contact, while a trial continues it in the next. The result is
    `max_bundle_size` if each such pass has a contact with space for several bundles.
    """
    size = min(get_base_bundle_size(settings), max(flow.max_size for flow in plan.flows))
    limit = UNLIMITED
    for parts in _list_divided_passes(plan):
        volumes = [compute_volume(part.end - part.start, part.rate) for part in parts]
        if sum(volumes) >= size and max(volumes) < MAX_UNFRAGMENTED_FACTOR * size:
            limit = min(limit, max(volumes) // _BUNDLES_PER_CONTACT)
    if limit == UNLIMITED:
        return get_base_bundle_size(settings)
    return min(size, max(_MIN_BUNDLE_SIZE, limit))


def check_ion_input(scenario: Scenario) -> list[str]:
    """Return a problem for each value with which ION would deliver nothing."""
    problems = []
    if (size := scenario.settings.ltp.segment_size) < _MIN_SEGMENT_SIZE:
        problems.append(
            f"ltp.segment_size: ION needs at least {_MIN_SEGMENT_SIZE} B, got {size} B; it "
            "receives no block whose first segment is smaller"
        )
    for flow in scenario.plan.flows:
        if not flow.destination.service:
            reason = "service 0 is ION's administrative endpoint; use another destination service"
        elif scenario.plan.nodes[flow.destination.node].number > _MAX_RECEIVER_NUMBER:
            reason = f"ION sends nothing to a node number above {_MAX_RECEIVER_NUMBER}"
        elif flow.source.node == flow.destination.node and not flow.is_backlog:
            reason = "the export has no route within one node; remove the flow for --target ion"
        else:
            continue
        problems.append(f"{scenario.locate_flow(flow)}: {reason}")
    problems += [
        f"{scenario.name}: node {node.name!r} can be a relay, and has the number {node.number}; "
        f"ION forwards nothing to a node number above {_MAX_RECEIVER_NUMBER}"
        for index, node in enumerate(scenario.plan.nodes)
        if node.number > _MAX_RECEIVER_NUMBER and _is_possible_relay(scenario.plan, index)
    ]
    return problems


def _is_possible_relay(plan: Plan, node: int) -> bool:
    """Return whether `node` joins two other nodes, and some flow neither starts nor ends there."""
    senders = set(plan.link_source[plan.link_destination == node].tolist())
    receivers = set(plan.link_destination[plan.link_source == node].tolist())
    return bool(senders and receivers and len(senders | receivers) > 1) and any(
        node not in (flow.source.node, flow.destination.node) for flow in plan.flows
    )


def export_ion(model: ExportModel) -> Export:
    plan = model.plan
    epoch = plan.start_unix_time if plan.has_epoch else None
    contacts = replace(list_table_contacts(plan, plan.contacts), epoch=epoch)
    plan_losses = [*model.plan_losses]
    contacts = reduce_for_flight_software(contacts, plan.nodes, plan_losses)
    contacts = merge_adjacent_contacts(contacts)
    text, format_losses = format_ion(contacts, plan.nodes)
    plan_losses = list(dict.fromkeys(plan_losses + format_losses))

    files: dict[str, str] = {}
    lifetime_paths = {}  # by the identity of a flow
    for index, flow in enumerate(plan.flows):
        if lifetimes := format_lifetimes(flow):
            lifetime_paths[id(flow)] = path = f"lifetimes/{index}.txt"
            files[path] = lifetimes

    priorities = dict(zip(map(id, plan.flows), model.trial_priorities, strict=True))

    def get_flow_columns(flow: Flow) -> dict[str, object]:
        return {
            "source_directory": f"node{plan.nodes[flow.source.node].number}",
            "destination_directory": f"node{plan.nodes[flow.destination.node].number}",
            "priority": PRIORITY_NAMES[priorities[id(flow)]],
            "class_of_service": f"0.{priorities[id(flow)]}",  # no custody
            "lifetimes_file": lifetime_paths.get(id(flow), ""),
        }

    files |= {
        "contacts.ionrc": text if plan.has_epoch else f"@ +0\n{text}",
        "refresh_routes.ionrc": _REFRESH_COMMANDS,
        "refresh_routes.sh": _REFRESH_SCRIPT,
        "close_contacts.sh": _CLOSURE_SCRIPT,
        FLOWS_NAME: model.format_flows(get_flow_columns),
    }
    allocator, redirected_files = PortAllocator(plan, len(plan.nodes)), {}
    routes: list[list[str]] = [[] for _ in plan.nodes]
    for (index, destination), peer in sorted(find_static_routes(plan).items()):
        numbers = plan.nodes[destination].number, plan.nodes[peer].number
        routes[index].append("a rtovrd 0 {} 0 {}".format(*numbers))
    closures = list_closures(plan, model.bundles)
    for node in model.nodes:
        name = f"node{node.number}"
        path = f"{name}/{name}.rc"
        files[path] = _format_commands(model, node, routes[node.index], select_direct_port)
        redirected_files[path] = _format_commands(
            model, node, routes[node.index], allocator.allocate_port
        )
        files[f"{name}/{name}.ionconfig"] = _format_memory(model, node)
        files[f"{name}/closures.txt"] = format_closures(closures, node.number)
    loading_seconds = _LOADING_SECONDS * len(plan.nodes) * len(contacts.start) ** 2
    startup_seconds = _MIN_STARTUP_SECONDS + math.ceil(loading_seconds)
    ports_file = PortsFile(allocator.ports, "ion")
    files |= build_overlay(model, files, redirected_files, ports_file, startup_seconds)
    return Export(files, [*COMMON_LOSSES, *_LOSSES, *_describe_priorities(model)], plan_losses)
