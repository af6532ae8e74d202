"""Finds hops that carried much less than planned: by outages, rate, loss or no return link."""

from collections.abc import Iterable
from enum import Enum
from typing import Final, NamedTuple

import numpy as np

from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.formatting import format_percent
from lighttime.ledger import schema
from lighttime.plan.constants import SECOND
from lighttime.plan.model import ContactTable, FloatArray
from lighttime.plan.units import format_count

_MIN_FRACTION: Final = 0.25
_BITS_PER_BYTE: Final = 8


class ShortfallKind(Enum):
    OUTAGES = "Outages"
    REDUCED_RATE = "Reduced rate"
    SEGMENT_LOSS = "Capacity lost to segment loss"
    RETURN_OUTAGES = "Return link outages"


class Shortfall(NamedTuple):
    """`kind` removed `fraction` of the planned volume of `hop` during `start:end`."""

    fraction: float
    kind: ShortfallKind
    hop: tuple[int, int]
    start: int
    end: int
    other_hop_count: int = 0  # with a shortfall of the same kind


def _clip_durations(table: ContactTable, rows: list[int], start: int, end: int) -> FloatArray:
    durations = np.minimum(table.end[rows], end) - np.maximum(table.start[rows], start)
    return np.asarray(durations / SECOND)


def compute_volumes(
    run: FinishedRun, hop: tuple[int, int], start: int, end: int
) -> tuple[float, float, float]:
    """Return the bits of the planned contacts, and of the actual ones at planned and own rates."""
    planned, actual = run.plan.contacts, run.run_config.actual
    planned_rows = run.find_contacts(planned, hop, start, end)
    rows = run.find_contacts(actual, hop, start, end)
    durations = _clip_durations(actual, rows, start, end)
    return (
        float(_clip_durations(planned, planned_rows, start, end) @ planned.rate[planned_rows]),
        float(durations @ run.planned_rates[rows]),
        float(durations @ actual.rate[rows]),
    )


def compute_lost_bits(run: FinishedRun, hop: tuple[int, int], start: int, end: int) -> float:
    """Return the volume that segment loss took from the actual contacts of `hop`."""
    actual = run.run_config.actual
    rows = run.find_contacts(actual, hop, start, end)
    fractions = [
        run.measure_loss_fractions(link)[row - actual.offsets[link]]
        for row, link in zip(rows, actual.link[rows].tolist(), strict=True)
    ]
    return float(_clip_durations(actual, rows, start, end) @ (actual.rate[rows] * fractions))


def count_sent_bits(run: FinishedRun, node: int, peer: int, start: int, end: int) -> int:
    bursts = run.read_records(schema.TRANSMIT, node)
    bursts = bursts[(bursts.end > start) & (bursts.start < end)]
    bursts = bursts[run.plan.link_destination[bursts.link] == peer]
    overlaps = bursts.end.clip(max=end) - bursts.start.clip(start)
    return round(_BITS_PER_BYTE * float(bursts.size @ (overlaps / (bursts.end - bursts.start))))


def find_shortfall(
    run: FinishedRun,
    node: int,
    peers: Iterable[int],
    start: int,
    end: int,
    includes_loss: bool = True,
) -> Shortfall | None:
    """Return the largest shortfall of the kind that cost `node` much of its volume to `peers`."""
    total = 0.0
    losses: dict[ShortfallKind, dict[Shortfall, float]] = {kind: {} for kind in ShortfallKind}

    def add_loss(kind: ShortfallKind, hop: tuple[int, int], fraction: float, bits: float) -> None:
        losses[kind][Shortfall(fraction, kind, hop, start, end)] = bits

    for peer in sorted(peers):
        planned, nominal, actual = compute_volumes(run, (node, peer), start, end)
        if not planned:
            continue
        total += planned
        for kind, bits in (
            (ShortfallKind.OUTAGES, planned - nominal),
            (ShortfallKind.REDUCED_RATE, nominal - actual),
            (
                ShortfallKind.SEGMENT_LOSS,
                compute_lost_bits(run, (node, peer), start, end) if includes_loss else 0,
            ),
        ):
            add_loss(kind, (node, peer), bits / planned, bits)
        planned, nominal, _ = compute_volumes(run, (peer, node), start, end)
        if nominal < planned:  # it costs volume only if the sender waited for answers
            fraction = 1 - nominal / planned
            idle = actual - count_sent_bits(run, node, peer, start, end)
            bits = min(idle, fraction * actual)
            add_loss(ShortfallKind.RETURN_OUTAGES, (peer, node), fraction, bits)
    largest = max(losses.values(), key=lambda loss: sum(loss.values()))
    if sum(largest.values()) <= _MIN_FRACTION * total:
        return None
    *others, shortfall = sorted(largest, key=largest.__getitem__)
    return shortfall._replace(other_hop_count=sum(hop.fraction > _MIN_FRACTION for hop in others))


def format_shortfall_title(run: FinishedRun, shortfall: Shortfall) -> str:
    count = shortfall.other_hop_count
    suffix = f" and {format_count(count, 'other hop')}" if count else ""
    return f"{shortfall.kind.value} on {run.format_hop(*shortfall.hop)}{suffix}"


def describe_shortfall(run: FinishedRun, shortfall: Shortfall) -> str:
    hop = run.format_hop(*shortfall.hop)
    interval = run.format_interval(shortfall.start, shortfall.end)
    volume = f"{format_percent(shortfall.fraction, 1)} of the volume planned on {hop} {interval}"
    match shortfall.kind:
        case ShortfallKind.OUTAGES:
            return f"Outages removed {volume}."
        case ShortfallKind.REDUCED_RATE:
            return f"A rate below the planned one removed {volume}."
        case ShortfallKind.SEGMENT_LOSS:
            return f"Segment loss removed {volume}."
        case ShortfallKind.RETURN_OUTAGES:
            name = run.get_name(shortfall.hop[1])
            return f"Outages removed {volume}, so {name} waited for reports and custody signals."
