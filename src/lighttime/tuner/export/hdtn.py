"""Tuned settings as HDTN configuration files."""

import json
import math
from typing import Final

from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, MILLISECOND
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

_FIRST_PORT: Final = 11_113
_RECEIVE_BUFFER_COUNT: Final = 1000

_LOSSES: Final = [
    "Custody: HDTN's timer and aggregate signals apply to BPv6 bundles; lighttime uses BPv7.",
    "Storage: HDTN allocates 4 KiB segments, so small bundles need more than the budget. It does "
    "not advertise free storage to its neighbors.",
    "Light time: a duct has one value, the maximum over the plan.",
    "Routing: HDTN does not avoid silent neighbors, as the trials did.",
]

Ports = dict[tuple[int, int], int]  # the receiver's port of each hop; the sender has the next one


def _build_duct(node: ExportedNode, span: ExportedSpan, direction: str) -> dict[str, object]:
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


def _build_node(model: ExportModel, node: ExportedNode, ports: Ports) -> dict[str, object]:
    settings = model.settings
    max_bundle_size = settings.max_bundle_size + BUNDLE_STORAGE_OVERHEAD
    inducts = [
        _build_duct(node, span, "from")
        | {
            "boundPort": ports[span.peer_index, node.index],
            "ltpRemoteUdpHostname": HOST,
            "ltpRemoteUdpPort": ports[span.peer_index, node.index] + 1,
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
        | {
            "nextHopNodeId": span.peer_number,
            "remoteHostname": HOST,
            "remotePort": ports[node.index, span.peer_index],
            "ltpSenderBoundPort": ports[node.index, span.peer_index] + 1,
            "maxNumberOfBundlesInPipeline": span.export_sessions,
            "maxSumOfBundleBytesInPipeline": max(2, span.export_sessions) * max_bundle_size,
            "ltpDataSegmentMtu": settings.ltp.segment_size,
            "ltpCheckpointEveryNthDataSegment": span.checkpoint_interval,
            "ltpSenderPingSecondsOrZeroToDisable": 0,
            "delaySendingOfDataSegmentsTimeMsOrZeroToDisable": 0,
        }
        for span in node.spans
        if span.outbound_rate
    ]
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
        "isAcsAware": True,
        "acsMaxFillsPerAcsPacket": 100,
        "acsSendPeriodMilliseconds": settings.custody_signal_delay // MILLISECOND,
        "retransmitBundleAfterNoCustodySignalMilliseconds": node.custody_timeout // MILLISECOND,
        "maxBundleSizeBytes": max_bundle_size,
        "maxIngressBundleWaitOnEgressMilliseconds": 2000,
        "bufferRxToStorageOnLinkUpSaturation": True,
        "maxLtpReceiveUdpPacketSizeBytes": settings.ltp.segment_size + MAX_HEADER_SIZE,
        "neighborDepletedStorageDelaySeconds": 0,
        "fragmentBundlesLargerThanBytes": 0,
        "enforceBundlePriority": True,
        "zmqBoundRouterPubSubPortPath": 10200,
        "zmqBoundTelemApiPortPath": 10305,
        "inductsConfig": {"inductConfigName": name, "inductVector": inducts},
        "outductsConfig": {"outductConfigName": name, "outductVector": outducts},
        "storageConfig": {
            "storageImplementation": "asio_single_threaded",
            "tryToRestoreFromDisk": True,
            "autoDeleteFilesOnExit": False,
            "totalStorageCapacityBytes": node.storage,
            "storageDeletionPolicy": "on_expiration",
            "storageDiskConfigVector": [{"name": name, "storeFilePath": f"./{name}.store"}],
        },
    }


def export_hdtn(model: ExportModel) -> Export:
    plan = model.plan
    contacts, plan_losses = format_hdtn(list_table_contacts(plan, plan.contacts), plan.nodes)
    hops = [(node.index, span.peer_index) for node in model.nodes for span in node.spans]
    ports = {hop: _FIRST_PORT + 2 * index for index, hop in enumerate(hops)}
    files = {
        f"node{node.number}.json": json.dumps(_build_node(model, node, ports), indent=2) + "\n"
        for node in model.nodes
    }
    return Export(files | {"contacts.json": contacts}, [*COMMON_LOSSES, *_LOSSES], plan_losses)
