"""Tuned settings as HDTN configuration files."""

import json
import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import count, cycle, islice
from typing import Final, NamedTuple

import numpy as np

from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, MILLISECOND, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.fragments import get_base_bundle_size
from lighttime.plan.model import Endpoint, Flow
from lighttime.plan.units import describe_size
from lighttime.protocol.ltp.layout import MAX_HEADER_SIZE
from lighttime.scenario.contact_list import list_table_contacts
from lighttime.scenario.formats.hdtn import format_hdtn
from lighttime.scenario.intervals import find_passes
from lighttime.scenario.model import Scenario
from lighttime.tuner.export.link_timing import HDTN_PING_INTERVAL
from lighttime.tuner.export.model import (
    COMMON_LOSSES,
    FLOWS_NAME,
    HOST,
    Export,
    ExportedNode,
    ExportedSpan,
    ExportModel,
)
from lighttime.tuner.export.ports import (
    PORTS,
    PortAllocator,
    PortSelector,
    PortsFile,
    select_direct_port,
)
from lighttime.tuner.export.start_script import build_overlay

_STARTUP_SECONDS: Final = 20  # of the nodes and their applications
_RECEIVE_BUFFER_COUNT: Final = 1000
# With `enforceBundlePriority`, all bundles pass through storage, which gets half of the pipeline.
_PIPELINE_FACTOR: Final = 2
_STORAGE_SEGMENT_SIZE: Final = 4096
_STORAGE_SEGMENT_DATA_SIZE: Final = 4064
_MAX_STORAGE_SEGMENT_COUNT: Final = 2**32 - 4
_BUNDLE_HEADER_ALLOWANCE: Final = 4096
_APPLICATION_NUMBER_OFFSET: Final = 1000
_APPLICATION_PIPELINE_LENGTH: Final = 50
_MIN_APPLICATION_SIZE: Final = 10**7  # of half a pipeline; `bpsendfile` rejects a smaller one
_APPLICATION_RATE: Final = 10**9
_ECHO_SERVICE: Final = 2047  # `bpreceivefile` takes every bundle for it as a ping
_MAX_REROUTING_COUNT: Final = 100_000
_MAX_INTEGER: Final = 2**31 - 1  # of a node number or a time in a contact plan

_LOSSES: Final = [
    "Addresses: HDTN listens on every interface, without authentication. `links --export` and the "
    "manual's commands run it in a network namespace of its own.",
    "Priority: HDTN gives all version 7 bundles one priority, as the trials did.",
    "Lifetimes: flows.csv gives every flow the longest one. HDTN sends stored bundles in order of "
    "expiry, so a flow with a shorter lifetime would delay the others.",
    "Light time: a duct has one value, the maximum over the plan.",
    "A link is down until a ping is answered. The trials omitted the start of every pass for that.",
]

# A port by its use and the indexes of its node and, for a hop or endpoint, its receiver or service.
Ports = dict[tuple[str, int] | tuple[str, int, int], int]
JsonObject = dict[str, object]


class _Application(NamedTuple):
    """The node that stands for one endpoint: an HDTN node delivers nothing itself."""

    number: int
    service: int
    receive_config: str

    def format_endpoint(self) -> str:
        service = _ECHO_SERVICE - 1 if self.service == _ECHO_SERVICE else self.service
        return f"ipn:{self.number}.{service}"


def _build_duct(node: ExportedNode, span: ExportedSpan, direction: str) -> JsonObject:
    return {
        "name": f"{direction} node {span.peer_number}",
        "convergenceLayer": "ltp_over_udp",
        "numRxCircularBufferElements": _RECEIVE_BUFFER_COUNT,
        "thisLtpEngineId": node.number,
        "remoteLtpEngineId": span.peer_number,
        "clientServiceId": 1,
        "oneWayLightTimeMs": math.ceil(span.delay / MILLISECOND),
        "oneWayMarginTimeMs": max(1, math.ceil((span.timeout / 2 - span.delay) / MILLISECOND)),
        "ltpMaxRetriesPerSerialNumber": span.max_retries,
        "ltpRandomNumberSizeBits": 32,
        "ltpMaxUdpPacketsToSendPerSystemCall": 1,
        "keepActiveSessionDataOnDisk": False,
        "activeSessionDataOnDiskNewFileDurationMs": 2000,
        "activeSessionDataOnDiskDirectory": "./",
    }


def compute_pipeline_size(model: ExportModel, bundle_count: int, payload_size: int) -> int:
    """Return the bytes of the half of a pipeline that HDTN uses."""
    size = payload_size + bundle_count * BUNDLE_STORAGE_OVERHEAD
    return max(size, get_base_bundle_size(model.settings) + _BUNDLE_HEADER_ALLOWANCE)


def _build_pipeline(model: ExportModel, bundle_count: int, payload_size: int) -> JsonObject:
    size = compute_pipeline_size(model, bundle_count, payload_size)
    return {
        "maxNumberOfBundlesInPipeline": _PIPELINE_FACTOR * bundle_count,
        "maxSumOfBundleBytesInPipeline": _PIPELINE_FACTOR * size,
    }


def _build_application_induct(port: int) -> JsonObject:
    return {
        "name": "application",
        "convergenceLayer": "stcp",
        "boundPort": port,
        "numRxCircularBufferElements": _APPLICATION_PIPELINE_LENGTH,
        "keepAliveIntervalSeconds": 15,
    }


def _build_application_outduct(model: ExportModel, next_hop: int, port: int) -> JsonObject:
    size = max(
        _APPLICATION_PIPELINE_LENGTH * get_base_bundle_size(model.settings), _MIN_APPLICATION_SIZE
    )
    return _build_pipeline(model, _APPLICATION_PIPELINE_LENGTH, size) | {
        "name": "application",
        "convergenceLayer": "stcp",
        "nextHopNodeId": next_hop,
        "remoteHostname": HOST,
        "remotePort": port,
        "keepAliveIntervalSeconds": 15,
    }


def _has_alternatives(node: ExportedNode) -> bool:
    return sum(span.outbound_rate > 0 for span in node.spans) > 1


def _build_rerouting_outduct(model: ExportModel, port: int) -> JsonObject:
    return _build_pipeline(model, 1, 0) | {
        "name": "rerouting",
        "convergenceLayer": "udp",
        "nextHopNodeId": _MAX_INTEGER,
        "remoteHostname": HOST,
        "remotePort": port,
    }


def _generate_rerouting_contacts(model: ExportModel) -> Iterator[tuple[int, int, int, int]]:
    """Return the source, destination, start and end of contacts that lead to no node.

    A node recomputes its routes only when one of its own links changes. So each node with a choice
    gets such a link, which comes up after the end of every pass.
    """
    ends = np.unique(find_passes(model.plan.contacts).end // SECOND)
    starts = (ends[ends * SECOND < model.plan.end] + 1).tolist()
    numbers = [node.number for node in model.nodes if _has_alternatives(node)]
    return ((number, _MAX_INTEGER, start, start + 1) for number in numbers for start in starts)


def _compute_storage_capacity(model: ExportModel, node: ExportedNode) -> int:
    """Return the disk space for any of the plan's bundles that together fit the node's budget."""
    charges = model.bundles.sizes + BUNDLE_STORAGE_OVERHEAD
    segment_counts = -(-charges // _STORAGE_SEGMENT_DATA_SIZE)
    count = model.bundles.compute_max_cost(segment_counts, node.storage)
    if int(segment_counts @ model.bundles.counts) <= _MAX_STORAGE_SEGMENT_COUNT:
        count = min(count, _MAX_STORAGE_SEGMENT_COUNT)  # that holds all traffic at once
    elif count > _MAX_STORAGE_SEGMENT_COUNT:
        raise InputError(
            f"the store of {model.plan.nodes[node.index].name} would exceed HDTN's limit, "
            f"{describe_size(_MAX_STORAGE_SEGMENT_COUNT * _STORAGE_SEGMENT_SIZE)}; lower it"
        )
    return count * _STORAGE_SEGMENT_SIZE


def _build_node(
    model: ExportModel,
    node: ExportedNode,
    applications: list[_Application],
    ports: Ports,
    select_port: PortSelector,
) -> JsonObject:
    settings, ping_seconds = model.settings, HDTN_PING_INTERVAL // SECOND
    inducts = [
        _build_duct(node, span, "from")
        | {
            "boundPort": ports["data", span.peer_index, node.index],
            "ltpRemoteUdpHostname": HOST,
            "ltpRemoteUdpPort": select_port(
                node.index, span.peer_index, ports["reports", span.peer_index, node.index]
            ),
            "ltpReportSegmentMtu": settings.ltp.segment_size,
            "ltpMaxExpectedSimultaneousSessions": span.import_sessions,
            "ltpRxDataSegmentSessionNumberRecreationPreventerHistorySize": span.import_sessions,
            "preallocatedRedDataBytes": int(model.bundles.sizes.min()),
            "delaySendingOfReportSegmentsTimeMsOrZeroToDisable": 0,
        }
        for span in node.spans
        if span.inbound_rate
    ]
    outducts = [
        _build_duct(node, span, "to")
        | _build_pipeline(model, span.export_sessions, span.window_size)
        | {
            "nextHopNodeId": span.peer_number,
            "remoteHostname": HOST,
            "remotePort": select_port(
                node.index, span.peer_index, ports["data", node.index, span.peer_index]
            ),
            "ltpSenderBoundPort": ports["reports", node.index, span.peer_index],
            "ltpDataSegmentMtu": settings.ltp.segment_size,
            "ltpCheckpointEveryNthDataSegment": span.checkpoint_interval,
            "ltpSenderPingSecondsOrZeroToDisable": ping_seconds if span.inbound_rate else 0,
            "delaySendingOfDataSegmentsTimeMsOrZeroToDisable": 0,
        }
        for span in node.spans
        if span.outbound_rate
    ]
    if applications:
        inducts.append(_build_application_induct(ports["send", node.index]))
    outducts += [
        _build_application_outduct(model, item.number, ports["receive", node.index, item.service])
        for item in applications
    ]
    if _has_alternatives(node):
        outducts.append(_build_rerouting_outduct(model, ports["rerouting", node.index]))
    name = f"node{node.number}"
    return {
        "hdtnConfigName": name,
        "userInterfaceOn": False,
        "mySchemeName": "ipn",
        "myNodeId": node.number,
        "myBpEchoServiceId": _ECHO_SERVICE,
        "myCustodialSsp": f"{node.number}.0",
        "myCustodialServiceId": 0,
        "myRouterServiceId": 100,
        # HDTN requires the custody keys, but applies them only to BPv6 bundles.
        "isAcsAware": True,
        "acsMaxFillsPerAcsPacket": 100,
        "acsSendPeriodMilliseconds": 1000,
        "retransmitBundleAfterNoCustodySignalMilliseconds": model.plan.end // MILLISECOND,
        "maxBundleSizeBytes": get_base_bundle_size(settings) + _BUNDLE_HEADER_ALLOWANCE,
        "maxIngressBundleWaitOnEgressMilliseconds": 2000,
        "bufferRxToStorageOnLinkUpSaturation": True,
        "maxLtpReceiveUdpPacketSizeBytes": settings.ltp.segment_size + MAX_HEADER_SIZE,
        "neighborDepletedStorageDelaySeconds": 0,
        "fragmentBundlesLargerThanBytes": 0,
        "enforceBundlePriority": True,
        "zmqBoundRouterPubSubPortPath": ports["router", node.index],
        "zmqBoundTelemApiPortPath": ports["telemetry", node.index],
        "inductsConfig": {"inductConfigName": name, "inductVector": inducts},
        "outductsConfig": {"outductConfigName": name, "outductVector": outducts},
        "storageConfig": {
            "storageImplementation": "asio_single_threaded",
            "tryToRestoreFromDisk": True,
            "autoDeleteFilesOnExit": False,
            "totalStorageCapacityBytes": _compute_storage_capacity(model, node),
            "storageDeletionPolicy": "on_expiration",
            "storageDiskConfigVector": [{"name": name, "storeFilePath": f"./{name}.store"}],
        },
    }


def _assign_applications(model: ExportModel) -> list[list[_Application]]:
    """Return each node's applications. A receiver accepts one service, on a port of its own."""
    used = {node.number for node in model.nodes}
    destinations = {(flow.destination.node, flow.destination.service) for flow in model.plan.flows}
    applications: list[list[_Application]] = [[] for _ in model.nodes]
    for node, items in zip(model.nodes, applications, strict=True):
        candidates = count(node.number + _APPLICATION_NUMBER_OFFSET, _APPLICATION_NUMBER_OFFSET)
        for service in sorted(node.services, key=lambda key: (node.index, key) not in destinations):
            number = next(number for number in candidates if number not in used)
            used.add(number)
            name = f"receive{node.number}-{service}" if items else f"receive{node.number}"
            items.append(_Application(number, service, f"{name}.json"))
    return applications


def _format_flows(model: ExportModel, applications: list[list[_Application]]) -> str:
    by_endpoint = {
        Endpoint(node, item.service): item
        for node, items in enumerate(applications)
        for item in items
    }
    lifetime = max(flow.lifetime for flow in model.plan.flows)

    def get_flow_columns(flow: Flow) -> dict[str, object]:
        source, destination = by_endpoint[flow.source], by_endpoint[flow.destination]
        return {
            "source": source.format_endpoint(),
            "destination": destination.format_endpoint(),
            "lifetime_s": math.ceil(lifetime / SECOND),
            "send_config": f"send{model.nodes[flow.source.node].number}.json",
            "receive_config": destination.receive_config,
        }

    return model.format_flows(get_flow_columns)


def _build_contact_plans(
    model: ExportModel, applications: list[list[_Application]]
) -> tuple[dict[str, JsonObject], list[str]]:
    """Return the contact plans by file name, and what they lose."""
    plan = model.plan
    text, losses = format_hdtn(list_table_contacts(plan, plan.contacts), plan.nodes)
    contacts = json.loads(text)["contacts"]
    plan_end = math.ceil(plan.end / SECOND)
    rows = [
        (node.number, item.number, 0, plan_end)
        for node in model.nodes
        for item in applications[node.index]
    ]
    rerouting_rows = [*islice(_generate_rerouting_contacts(model), _MAX_REROUTING_COUNT + 1)]
    if len(rerouting_rows) <= _MAX_REROUTING_COUNT:
        rows += rerouting_rows
    else:
        losses.append(
            f"rerouting, which would take over {_MAX_REROUTING_COUNT:,} more contacts, so bundles "
            "can loop after a later hop's pass ends, and arrive later than in the trials"
        )
    contacts += [
        {
            "contact": index,
            "source": source,
            "dest": destination,
            "startTime": start,
            "endTime": end,
            "rateBitsPerSec": _APPLICATION_RATE,
            "owlt": 0,
        }
        for index, (source, destination, start, end) in enumerate(rows, len(contacts))
    ]
    plans: dict[str, JsonObject] = {"contacts.json": {"contacts": contacts}}
    if plan.has_epoch and plan.start_unix_time + plan.end > _MAX_INTEGER * SECOND:
        losses.append("dates after 2038-01-19, the last in HDTN, so there is no contacts-unix.json")
    elif plan.has_epoch:
        epoch = plan.start_unix_time // SECOND
        plans["contacts-unix.json"] = {
            "contacts": [
                contact | {key: contact[key] + epoch for key in ("startTime", "endTime")}
                for contact in contacts
            ]
        }
    return plans, losses


def _describe_capacities(model: ExportModel) -> str:
    ratio, node = max(
        (_compute_storage_capacity(model, node) / node.storage, node.index) for node in model.nodes
    )
    return (
        "Storage: HDTN allocates units of 4 KiB, so a store's file is larger than its budget: "
        f"{ratio:.2f} times at most, at {model.plan.nodes[node].name}."
    )


def _format_documents(documents: dict[str, JsonObject]) -> dict[str, str]:
    return {name: json.dumps(document, indent=2) + "\n" for name, document in documents.items()}


def check_hdtn_input(scenario: Scenario) -> list[str]:
    """Return a problem for each node whose number, or an application's, HDTN would read as 0."""
    plan = scenario.plan
    # Each application skips at most the numbers of all nodes and of the other applications.
    reserve = _APPLICATION_NUMBER_OFFSET * (len(plan.nodes) + 3 * len(plan.flows))
    limit = _MAX_INTEGER - min(reserve, _MAX_INTEGER // 2)
    return [
        f"{scenario.name}: node {node.name!r} has the number {node.number}; HDTN's router reads "
        f"32-bit signed integers, so this export needs numbers up to {limit}"
        for node in plan.nodes
        if node.number > limit
    ]


def export_hdtn(model: ExportModel) -> Export:
    applications = _assign_applications(model)
    documents, plan_losses = _build_contact_plans(model, applications)
    ports: Ports = defaultdict(cycle(PORTS).__next__)
    for node, items in zip(model.nodes, applications, strict=True):
        name = f"node{node.number}"
        documents[f"{name}.json"] = _build_node(model, node, items, ports, select_direct_port)
        if items:
            outduct = _build_application_outduct(model, node.number, ports["send", node.index])
            documents[f"send{node.number}.json"] = {
                "outductConfigName": name,
                "outductVector": [outduct],
            }
        for item in items:
            induct = _build_application_induct(ports["receive", node.index, item.service])
            documents[item.receive_config] = {"inductConfigName": name, "inductVector": [induct]}
    files = _format_documents(documents)
    files[FLOWS_NAME] = _format_flows(model, applications)
    allocator = PortAllocator(model.plan, len(ports))
    redirected = {
        f"node{node.number}.json": _build_node(model, node, items, ports, allocator.allocate_port)
        for node, items in zip(model.nodes, applications, strict=True)
    }
    ports_file = PortsFile(allocator.ports, "hdtn")
    files |= build_overlay(
        model, files, _format_documents(redirected), ports_file, _STARTUP_SECONDS
    )
    plan_losses = model.plan_losses + plan_losses
    return Export(files, [*COMMON_LOSSES, *_LOSSES, _describe_capacities(model)], plan_losses)
