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


def _find_block_fractions(bursts: Table, transfers: Table) -> tuple[FloatArray, FloatArray]:
    """Return the fractions of each burst's block that the receiver already had, and declined."""
    is_duplicate = (transfers.result == schema.MERGE) | (transfers.result == schema.DUPLICATE)
    is_declined = transfers.result == schema.DECLINE
    if not (is_duplicate | is_declined).any():
        return np.zeros(len(bursts)), np.zeros(len(bursts))
    groups, rows = rank_values(combine_columns([transfers.node, transfers.session]))
    charges = transfers.count * (transfers.length + BUNDLE_STORAGE_OVERHEAD)
    blocks = transfers[rows].select_columns(
        "node",
        "session",
        total=sum_groups(groups, charges, len(rows)),
        duplicate=sum_groups(groups, charges * is_duplicate, len(rows)),
        declined=sum_groups(groups, charges * is_declined, len(rows)),
    )
    block = join_table(
        blocks[blocks.duplicate + blocks.declined > 0], node=bursts.node, session=bursts.session
    )
    scale = block.is_found / np.maximum(block.total, 1)
    return block.duplicate * scale, block.declined * scale


def measure_airtime(
    bursts: Table, redundant_sizes: IntArray, transfers: Table, cancellations: Table
) -> Table:
    """Return the nanoseconds and the bytes of each category, by link.

    `redundant_sizes` is each burst's block data that the receiver already had, `transfers` holds
    the receiver's `result` for each forwarded range, and `cancellations` are the receivers'.
    """
    is_control = bursts.use >= schema.USE_CONTROL
    is_first = bursts.use == schema.USE_FIRST
    duplicate, declined = _find_block_fractions(bursts, transfers)
    cancellation = join_table(cancellations, peer=bursts.node, session=bursts.session)
    if len(cancellations):
        # A receiver also cancels a session whose bundles it has taken, if no acknowledgement comes.
        answered = transfers[transfers.result != 0]
        is_answered = join_table(answered, node=bursts.node, session=bursts.session).is_found
        declined[cancellation.is_found & ~is_answered] = 1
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
    columns = [plan.link_source, plan.link_destination, plan.link_type, np.rint(capacities), *sizes]
    links = []
    for row, link_seconds in zip(
        np.array(columns, np.int64).T.tolist(), seconds.tolist(), strict=True
    ):
        source, destination, link_type, capacity, *link_sizes = row
        links.append(
            LinkSummary(
                source=plan.nodes[source].name,
                destination=plan.nodes[destination].name,
                link_type=plan.link_types[link_type],
                capacity_bytes=capacity,
                airtime_s=Airtime(*link_seconds),
                **dict(zip(_SIZE_COLUMNS, link_sizes, strict=True)),
            )
        )
    return links, Airtime(*seconds.sum(axis=0).tolist())
