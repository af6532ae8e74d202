"""Attributes each link's airtime and bytes to their use."""

from typing import Final

import numpy as np

from lighttime.analysis.summary import Airtime, LinkSummary
from lighttime.analysis.tables import Table, combine_columns, join_table, rank_values, sum_groups
from lighttime.ledger import schema
from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, SECOND
from lighttime.plan.model import FloatArray, IntArray
from lighttime.scenario.run_config import RunConfig

_BUSY_COLUMNS: Final = Airtime.__struct_fields__[:-1]
_SIZE_COLUMNS: Final = (
    "sent_bytes",
    "retransmitted_bytes",
    "control_bytes",
    "spurious_bytes",
    "refused_bytes",
)


def _compute_charges(forwards: Table) -> IntArray:
    return forwards.count * (forwards.length + BUNDLE_STORAGE_OVERHEAD)


def measure_block_charges(forwards: Table) -> IntArray:
    """Return the storage charge of each FORWARD record's whole block."""
    groups, rows = rank_values(combine_columns([forwards.node, forwards.session]))
    return sum_groups(groups, _compute_charges(forwards), len(rows)).take(groups)


def _sum_blocks(parts: Table) -> Table:
    groups, rows = rank_values(combine_columns([parts.node, parts.session]))
    return parts[rows].select_columns(
        "node",
        "session",
        "block_charge",
        duplicate=sum_groups(groups, parts.duplicate, len(rows)),
        declined=sum_groups(groups, parts.declined, len(rows)),
    )


def list_wasted_blocks(transfers: Table, cancellations: Table) -> Table:
    """Return the charge of each block that the receiver already had, and that it declined.

    `transfers` holds the receiver's `result` for each forwarded range, and `cancellations` are the
    sessions that receivers cancelled for lack of storage.
    """
    parts = transfers[transfers.result != schema.STORE]
    is_duplicate = (parts.result == schema.MERGE) | (parts.result == schema.DUPLICATE)
    # A receiver also cancels a session whose bundles it has taken, if no acknowledgement comes.
    is_cancelled = join_table(cancellations, peer=parts.node, session=parts.session).is_found
    is_declined = (parts.result == schema.DECLINE) | is_cancelled & (parts.result == 0)
    charges = _compute_charges(parts)
    parts.set_columns(duplicate=charges * is_duplicate, declined=charges * is_declined)
    return _sum_blocks(parts[is_duplicate | is_declined])


def measure_airtime(bursts: Table, redundant_sizes: IntArray, wasted_blocks: Table) -> Table:
    """Return the nanoseconds and the bytes of each category, by link.

    `redundant_sizes` is each burst's block data that the receiver already had.
    """
    is_control = bursts.use >= schema.USE_CONTROL
    is_first = bursts.use == schema.USE_FIRST
    block = join_table(_sum_blocks(wasted_blocks), node=bursts.node, session=bursts.session)
    scale = block.is_found / np.maximum(block.block_charge, 1)
    duplicate, declined = block.duplicate * scale, block.declined * scale
    redundant = (redundant_sizes / np.maximum(bursts.data_size, 1)).clip(0, 1) * ~is_control
    novel = ~is_control - redundant
    spurious = redundant + novel * duplicate
    refused = novel * declined
    needed = ~is_control - spurious - refused
    duration = bursts.end - bursts.start
    links = np.bincount(bursts.link).nonzero()[0]

    def sum_by_link(values: IntArray | FloatArray) -> IntArray:
        return np.bincount(bursts.link, np.rint(values)).take(links).astype(np.int64)

    return Table(
        link=links,
        useful=sum_by_link(duration * needed * is_first),
        repair=sum_by_link(duration * needed * ~is_first),
        spurious=sum_by_link(duration * spurious),
        refused=sum_by_link(duration * refused),
        control=sum_by_link(duration * is_control),
        sent_bytes=sum_by_link(bursts.size),
        retransmitted_bytes=sum_by_link(bursts.size * ~(is_control | is_first)),
        control_bytes=sum_by_link(bursts.size * is_control),
        spurious_bytes=sum_by_link(bursts.size * spurious),
        refused_bytes=sum_by_link(bursts.size * refused),
    )


def summarize_links(
    run_config: RunConfig, airtime: Table, end_times: IntArray
) -> tuple[list[LinkSummary], Airtime]:
    """Return each link's use up to its source's entry in `end_times`, and the total airtime."""
    plan, radio = run_config.plan, run_config.radio
    link_count = len(plan.link_source)
    limits = end_times.take(plan.link_source).take(radio.link)
    durations = np.maximum(np.minimum(radio.end, limits) - radio.start, 0)
    capacities = np.bincount(radio.link, durations / SECOND * radio.rate / 8, link_count)
    times, sizes = (
        [sum_groups(airtime.link, column, link_count) for column in airtime.get_columns(names)]
        for names in (_BUSY_COLUMNS, _SIZE_COLUMNS)
    )
    times.append(np.maximum(sum_groups(radio.link, durations, link_count) - sum(times), 0))
    seconds = np.array(times).T / SECOND
    columns = [plan.link_source, plan.link_destination, plan.link_type, *sizes]
    links = []
    for row, capacity, link_seconds in zip(
        np.array(columns, np.int64).T.tolist(), capacities.tolist(), seconds.tolist(), strict=True
    ):
        source, destination, link_type, *link_sizes = row
        links.append(
            LinkSummary(
                source=plan.nodes[source].name,
                destination=plan.nodes[destination].name,
                link_type=plan.link_types[link_type],
                capacity_bytes=round(capacity),
                airtime_s=Airtime(*link_seconds),
                **dict(zip(_SIZE_COLUMNS, link_sizes, strict=True)),
            )
        )
    return links, Airtime(*seconds.sum(axis=0).tolist())
