"""Tuned settings as HDTN configuration files."""

import json
import math
from collections import defaultdict
from itertools import count, cycle
from typing import Final

from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, MILLISECOND, SECOND
from lighttime.protocol.ltp.layout import MAX_HEADER_SIZE
from lighttime.scenario.contact_list import list_table_contacts
from lighttime.scenario.formats.hdtn import format_hdtn
from lighttime.tuner.export.model import (
    COMMON_LOSSES,
    HOST,
    Export,
    ExportedNode,
    ExportedSpan,
    ExportModel,
)

_PORTS: Final = range(11_113, 32_768)  # below Linux's ephemeral ports
_RECEIVE_BUFFER_COUNT: Final = 1000
# A cancelled session marks its link as down, and only an answered ping marks it as up again.
_PING_SECONDS: Final = 5
# With `enforceBundlePriority`, all bundles pass through storage, which gets half of the pipeline.
_PIPELINE_FACTOR: Final = 2
_STORAGE_SEGMENT_SIZE: Final = 4096
_STORAGE_SEGMENT_DATA_SIZE: Final = 4064
_BUNDLE_HEADER_ALLOWANCE: Final = 4096
_APPLICATION_NUMBER_OFFSET: Final = 1000
_APPLICATION_PIPELINE_LENGTH: Final = 50
_APPLICATION_RATE: Final = 10**9

_LOSSES: Final = [
    "Storage: a full HDTN node drops the bundles that it receives. The capacity is the budget, "
    "scaled for HDTN's 4 KiB allocation unit at the mean bundle size.",
    "Light time: a duct has one value, the maximum over the plan.",
    "After a cancelled session, HDTN sends nothing on that hop until a ping is answered, which "
    "can cost the first round trip of the next contact.",
]

# A port by its use and the indexes of its node and, for a hop, of the receiver.
Ports = dict[tuple[str, int] | tuple[str, int, int], int]
JsonObject = dict[str, object]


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


def _build_pipeline(model: ExportModel, bundle_count: int) -> JsonObject:
    length = _PIPELINE_FACTOR * bundle_count
    size = length * (model.settings.max_bundle_size + _BUNDLE_HEADER_ALLOWANCE)
    return {"maxNumberOfBundlesInPipeline": length, "maxSumOfBundleBytesInPipeline": size}


def _build_application_induct(port: int) -> JsonObject:
    return {
        "name": "application",
        "convergenceLayer": "stcp",
        "boundPort": port,
        "numRxCircularBufferElements": _APPLICATION_PIPELINE_LENGTH,
        "keepAliveIntervalSeconds": 15,
    }


def _build_application_outduct(model: ExportModel, next_hop: int, port: int) -> JsonObject:
    return _build_pipeline(model, _APPLICATION_PIPELINE_LENGTH) | {
        "name": "application",
        "convergenceLayer": "stcp",
        "nextHopNodeId": next_hop,
        "remoteHostname": HOST,
        "remotePort": port,
        "keepAliveIntervalSeconds": 15,
    }


def _compute_storage_capacity(model: ExportModel, node: ExportedNode) -> int:
    charge = model.mean_bundle_size + BUNDLE_STORAGE_OVERHEAD
    segments_per_bundle = math.ceil(charge / _STORAGE_SEGMENT_DATA_SIZE)
    return math.ceil(node.storage / charge) * segments_per_bundle * _STORAGE_SEGMENT_SIZE


def _build_node(
    model: ExportModel, node: ExportedNode, application_number: int, ports: Ports
) -> JsonObject:
    settings = model.settings
    inducts = [
        _build_duct(node, span, "from")
        | {
            "boundPort": ports["data", span.peer_index, node.index],
            "ltpRemoteUdpHostname": HOST,
            "ltpRemoteUdpPort": ports["reports", span.peer_index, node.index],
            "ltpReportSegmentMtu": settings.ltp.segment_size,
            "ltpMaxExpectedSimultaneousSessions": span.import_sessions,
            "ltpRxDataSegmentSessionNumberRecreationPreventerHistorySize": span.import_sessions,
            "preallocatedRedDataBytes": model.mean_bundle_size,
            "delaySendingOfReportSegmentsTimeMsOrZeroToDisable": 0,
        }
        for span in node.spans
        if span.inbound_rate
    ]
    outducts = [
        _build_duct(node, span, "to")
        | _build_pipeline(model, span.export_sessions)
        | {
            "nextHopNodeId": span.peer_number,
            "remoteHostname": HOST,
            "remotePort": ports["data", node.index, span.peer_index],
            "ltpSenderBoundPort": ports["reports", node.index, span.peer_index],
            "ltpDataSegmentMtu": settings.ltp.segment_size,
            "ltpCheckpointEveryNthDataSegment": span.checkpoint_interval,
            "ltpSenderPingSecondsOrZeroToDisable": _PING_SECONDS if span.inbound_rate else 0,
            "delaySendingOfDataSegmentsTimeMsOrZeroToDisable": 0,
        }
        for span in node.spans
        if span.outbound_rate
    ]
    if node.services:
        inducts.append(_build_application_induct(ports["send", node.index]))
        port = ports["receive", node.index]
        outducts.append(_build_application_outduct(model, application_number, port))
    name = f"node{node.number}"
    return {
        "hdtnConfigName": name,
        "userInterfaceOn": False,
        "mySchemeName": "ipn",
        "myNodeId": node.number,
        "myBpEchoServiceId": 2047,
        "myCustodialSsp": f"{node.number}.0",
        "myCustodialServiceId": 0,
        "myRouterServiceId": 100,
        # HDTN requires the custody keys, but applies them only to BPv6 bundles.
        "isAcsAware": True,
        "acsMaxFillsPerAcsPacket": 100,
        "acsSendPeriodMilliseconds": 1000,
        "retransmitBundleAfterNoCustodySignalMilliseconds": model.plan.end // MILLISECOND,
        "maxBundleSizeBytes": settings.max_bundle_size + _BUNDLE_HEADER_ALLOWANCE,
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


def _assign_application_numbers(model: ExportModel) -> list[int]:
    """Return an unused node number for each node's applications: HDTN has no local delivery."""
    used = {node.number for node in model.nodes}
    numbers = []
    for node in model.nodes:
        candidates = count(node.number + _APPLICATION_NUMBER_OFFSET)
        numbers.append(next(number for number in candidates if number not in used))
        used.add(numbers[-1])
    return numbers


def _build_contact_plans(
    model: ExportModel, application_numbers: list[int]
) -> tuple[dict[str, JsonObject], list[str]]:
    """Return the contact plans by file name, and what they lose."""
    plan = model.plan
    text, losses = format_hdtn(list_table_contacts(plan, plan.contacts), plan.nodes)
    contacts = json.loads(text)["contacts"]
    hops = [(node.number, application_numbers[node.index]) for node in model.nodes if node.services]
    contacts += [
        {
            "contact": index,
            "source": source,
            "dest": destination,
            "startTime": 0,
            "endTime": math.ceil(plan.end / SECOND),
            "rateBitsPerSec": _APPLICATION_RATE,
            "owlt": 0,
        }
        for index, (source, destination) in enumerate(hops, len(contacts))
    ]
    plans: dict[str, JsonObject] = {"contacts.json": {"contacts": contacts}}
    if plan.has_epoch:
        epoch = plan.start_unix_time // SECOND
        plans["contacts-unix.json"] = {
            "contacts": [
                contact | {key: contact[key] + epoch for key in ("startTime", "endTime")}
                for contact in contacts
            ]
        }
    return plans, losses


def export_hdtn(model: ExportModel) -> Export:
    application_numbers = _assign_application_numbers(model)
    documents, plan_losses = _build_contact_plans(model, application_numbers)
    ports: Ports = defaultdict(cycle(_PORTS).__next__)
    for node, application_number in zip(model.nodes, application_numbers, strict=True):
        name = f"node{node.number}"
        documents[f"{name}.json"] = _build_node(model, node, application_number, ports)
        if node.services:
            outduct = _build_application_outduct(model, node.number, ports["send", node.index])
            induct = _build_application_induct(ports["receive", node.index])
            documents[f"send{node.number}.json"] = {
                "outductConfigName": name,
                "outductVector": [outduct],
            }
            documents[f"receive{node.number}.json"] = {
                "inductConfigName": name,
                "inductVector": [induct],
            }
    files = {name: json.dumps(document, indent=2) + "\n" for name, document in documents.items()}
    files["flows.csv"] = model.format_flows(application_numbers)
    return Export(files, [*COMMON_LOSSES, *_LOSSES], plan_losses)
