"""Tuned settings as configuration files of ION 4.2."""

import math
from typing import Final

from lighttime.plan.constants import SECOND
from lighttime.scenario.contact_list import list_table_contacts
from lighttime.scenario.formats.ion import format_ion
from lighttime.tuner.export.model import COMMON_LOSSES, HOST, Export, ExportedNode, ExportModel

_WORD_SIZE: Final = 8
_MIN_HEAP_WORDS: Final = 5_000_000
_HEAP_BYTES_PER_SEGMENT: Final = 190
_HEAP_BYTES_PER_BUNDLE: Final = 1560
_HEAP_FACTOR: Final = 1.3 / 0.4  # the workbook's margin, over the usable share of the heap
_BYTES_PER_CONTACT: Final = 2000  # an allowance in both the heap and the working memory
_MIN_WORKING_MEMORY: Final = 20_000_000
_MAX_SIGNAL_ENTRIES: Final = 1000
_FIRST_PORT: Final = 11_113

_LOSSES: Final = [
    "LTP timeouts: ION computes them from ranges and queueing latencies and suspends them between "
    "contacts; its model here has constant timeouts of the same length.",
    "Storage: ION limits inbound and outbound data separately, in whole megabytes; each limit is "
    "set to the whole budget. ION never refuses custody for lack of storage.",
    "Routing: ION does not refund bookings or avoid full and silent neighbors, as the trials did.",
]


def _format_memory(model: ExportModel, node: ExportedNode) -> str:
    bytes_in_flight = sum(
        2 * span.delay * (span.outbound_rate + span.inbound_rate) // (8 * SECOND)
        for span in node.spans
    )
    plan_size = _BYTES_PER_CONTACT * len(model.plan.contacts.start)
    heap_size = _HEAP_BYTES_PER_SEGMENT * bytes_in_flight // model.settings.ltp.segment_size
    heap_size += _HEAP_BYTES_PER_BUNDLE * node.storage // model.mean_bundle_size
    heap_size = math.ceil(_HEAP_FACTOR * heap_size) + plan_size
    working_memory = _MIN_WORKING_MEMORY + plan_size + heap_size * 12 // 100
    return (
        "configFlags 15\npathName .\n"
        f"heapWords {max(_MIN_HEAP_WORDS, heap_size // _WORD_SIZE)}\n"
        f"wmSize {working_memory // _WORD_SIZE * _WORD_SIZE}\n"
    )


def _format_commands(model: ExportModel, node: ExportedNode) -> str:
    settings = model.settings
    megabytes = math.ceil(node.storage / 10**6)
    own_queue_seconds = math.ceil((settings.processing_delay + settings.timers.margin) / SECOND)
    aggregation_seconds = max(1, math.ceil(settings.ltp.aggregation_time / SECOND))
    signal_seconds = math.ceil(settings.custody_signal_delay / SECOND)
    ion = [f"1 {node.number} node{node.number}.ionconfig", "m horizon +0"]
    ion += [f"m inbound -1 {megabytes}", f"m outbound -1 {megabytes}", "s"]
    ltp = [f"1 {max(1, sum(span.export_sessions for span in node.spans))}"]
    ltp.append(f"m ownqtime {own_queue_seconds}")
    bundle = ["1", "a scheme ipn 'ipnfw' 'ipnadminep'"]
    bundle += [f"a endpoint ipn:{node.number}.{service} q" for service in node.services if service]
    bundle += ["a protocol ltp", f"a induct ltp {node.number} ltpcli"]
    for span in node.spans:
        peer = span.peer_number
        queue_seconds = math.ceil((span.timeout - 2 * span.delay) / SECOND) - own_queue_seconds
        ltp += [
            f"a span {peer} {span.export_sessions} {span.import_sessions} "
            f"{settings.ltp.segment_size} {span.block_size} {aggregation_seconds} "
            f"'udplso {HOST}:{_FIRST_PORT + span.peer_index}' {max(1, queue_seconds)}",
            f"m span {peer} maxretries {span.max_retries}",
            f"m span {peer} maxseglossrate {min(span.loss, 0.99):.6f}",
        ]
        bundle += [f"a outduct ltp {peer} ltpclo", f"a plan ipn:{peer}.0"]
        bundle.append(f"a planduct ipn:{peer}.0 ltp {peer}")
    ltp.append(f"s 'udplsi {HOST}:{_FIRST_PORT + node.index}'")
    bundle += [
        "m custodymode orangebook",
        f"m cbraggr {_MAX_SIGNAL_ENTRIES} {_MAX_SIGNAL_ENTRIES} {signal_seconds}",
        f"m cbrretx timer {math.ceil(node.custody_timeout / SECOND)} 0",
        "s",
    ]
    sections = {"ionadmin": ion, "ionsecadmin": ["1"], "ltpadmin": ltp, "bpadmin": bundle}
    return "\n".join(
        "\n".join([f"## begin {program}", *lines, f"## end {program}", ""])
        for program, lines in sections.items()
    )


def export_ion(model: ExportModel) -> Export:
    plan = model.plan
    contacts, plan_losses = format_ion(list_table_contacts(plan, plan.contacts), plan.nodes)
    files = {"contacts.ionrc": contacts}
    for node in model.nodes:
        files[f"node{node.number}.rc"] = _format_commands(model, node)
        files[f"node{node.number}.ionconfig"] = _format_memory(model, node)
    return Export(files, [*COMMON_LOSSES, *_LOSSES], plan_losses)
