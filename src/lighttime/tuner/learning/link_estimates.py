"""Link behavior estimated from one run's TRANSMIT and RECEIVE records."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Final

import numpy as np
import polars as pl

from lighttime.ledger.schema import END, RECEIVE, TRANSMIT
from lighttime.plan.constants import SECOND
from lighttime.plan.model import Plan
from lighttime.scenario.conditions import LinkFault
from lighttime.scenario.intervals import find_passes
from lighttime.scenario.link_roles import find_permanent_rows
from lighttime.scenario.tracks import find_tracks
from lighttime.tuner.learning.runs import RecordReader

LOSS_UNIT: Final = 1400  # bytes per segment that a loss rate refers to
# Consecutive lost segments are an outage if random loss explains them with less probability.
OUTAGE_SIGNIFICANCE: Final = 1e-7
MIN_ASSUMED_LOSS: Final = 1e-3
MIN_TRUNCATED_EVENT_COUNT: Final = 6
MIN_TIMED_AIRTIME: Final = 500  # nanoseconds per segment; rounding distorts a shorter one's rate
RATE_RESOLUTION: Final = 0.005  # the relative change of the measured rate that ends a period
FAULT_TOLERANCE: Final = 0.01  # of a fault's rate or delay, within which a measurement agrees
# A count of losses contradicts a fault if it differs by this factor and these standard deviations.
MAX_LOSS_RATIO: Final = 1.5
LOSS_DEVIATION_COUNT: Final = 5


@dataclass(frozen=True)
class LinkEstimates:
    links: pl.DataFrame  # link, burst, lost_segments, segments
    # The parts of the used passes that have constant values: link, pass_start, pass_end, start,
    # end, the run's planned rate, delay and loss, measured_rate and measured_delay (null if
    # unknown), burst_count, size, and the first burst's burst_start
    periods: pl.DataFrame
    # link, start, end, pass_start, pass_end, track; an outage extends to the nearest receptions
    outages: pl.DataFrame
    # link, pass_start, track; those with a transmission, other than permanent ones
    passes: pl.DataFrame


def _match_bursts(plan: Plan, processing_delay: int, read_records: RecordReader) -> pl.DataFrame:
    """Return each burst that had time to arrive, with its contact, pass and reception."""
    table, passes = plan.contacts, find_passes(plan.contacts)
    contact_names = ("link", "start", "rate", "delay", "loss", "burst")
    contacts = pl.DataFrame({name: getattr(table, name) for name in contact_names})
    contacts = contacts.with_columns(contact_end=table.end)
    windows = pl.DataFrame({"link": passes.link, "start": passes.start, "pass_end": passes.end})
    windows = windows.with_columns(track=find_tracks(plan, passes))
    receptions = (
        pl.DataFrame(dict(read_records(RECEIVE)))
        .group_by("link", "start")
        .agg(
            received=pl.col("size").sum(),
            first_start=pl.col("first_start").min(),
            last_end=pl.col("end").max(),
            measured_delay=(pl.col("arrival") - pl.col("end")).first(),
        )
    )
    bursts = pl.DataFrame(dict(read_records(TRANSMIT)))
    bursts = bursts.join(receptions, on=["link", "start"], how="left").sort("link", "start")
    for rows in (contacts, windows.with_columns(pass_start="start")):
        bursts = bursts.join_asof(rows, on="start", by="link", check_sortedness=False)
    excess_delay = (pl.col("measured_delay") - pl.col("delay")).max().over("link").fill_null(0)
    last_arrival = int(read_records(END)["time"].min()) - processing_delay
    return bursts.with_columns(pl.col("received").fill_null(0), excess_delay=excess_delay).filter(
        pl.col("end") + pl.col("delay") + pl.col("excess_delay") < last_arrival
    )


_MIN_EDGE_CHANCE: Final = 1e-9  # of a lost head and tail, if random losses are to explain them
# The part of a burst from its first received segment to its last.
_SPAN_SHARE: Final = (pl.col("last_end") - pl.col("first_start")) / (
    pl.col("end") - pl.col("start")
)


def _scale_loss(loss: pl.Expr, min_scale: int = 1) -> pl.Expr:
    """Return the loss of each burst's segments, if `loss` is that of `LOSS_UNIT` bytes."""
    return 1 - (1 - loss) ** (pl.col("size") / pl.col("segment_count") / LOSS_UNIT).clip(min_scale)


def _contradicts_loss(bursts: pl.DataFrame, fault: LinkFault) -> bool:
    """Return whether `bursts` lost far more or far less than `fault` would have removed.

    A burst that is silent, or lacks a longer head or tail than `fault` explains, may have met an
    outage, so both counts are those of the others.
    """
    loss = _scale_loss(pl.lit(min(fault.loss or 0, 1 - MIN_ASSUMED_LOSS)), 0)
    events = pl.col("segment_count") / pl.col("event_length")
    silence = loss ** events.clip(1)
    edge_events = events * (1 - _SPAN_SHARE)
    is_truncated = (edge_events >= MIN_TRUNCATED_EVENT_COUNT) & (
        loss**edge_events < _MIN_EDGE_CHANCE
    )
    counts = bursts.filter(pl.col("received") > 0, ~is_truncated).select(
        measured=(events * (1 - pl.col("received") / pl.col("size"))).sum(),
        expected=(events * (loss - silence) / (1 - silence)).sum(),
    )
    low, high = sorted(counts.row(0))
    return bool(high > MAX_LOSS_RATIO * low and high - low > LOSS_DEVIATION_COUNT * high**0.5)


def _mark_scripted_values(
    bursts: pl.DataFrame, faults: Sequence[LinkFault], plan_end: int
) -> pl.DataFrame:
    """Give `bursts` the loss that `faults` set, and add `has_scripted_` columns for their values.

    A measurement that contradicts a fault is not marked, because the run did not have that fault.
    A fault that lasts for the whole plan is marked nowhere: it is the link's value.
    """
    links, starts, ends = (bursts[name].to_numpy() for name in ("link", "start", "end"))
    losses, lengths = np.zeros(len(bursts)), bursts["burst"].to_numpy().copy()
    marks = {name: np.zeros(len(bursts), np.bool_) for name in ("rate", "delay", "loss")}
    measured = {
        "rate": bursts["size"].to_numpy() * (8.0 * SECOND) / (ends - starts).clip(1),
        "delay": bursts["measured_delay"].to_numpy(),  # NaN without a reception
    }
    is_replaced = np.zeros(len(bursts), np.bool_)  # a later fault has set the loss
    for fault in reversed(faults):
        is_partial = fault.start > 0 or fault.end < plan_end
        for link in fault.links:
            first, last = links.searchsorted([link, link + 1])
            rows = slice(
                first + ends[first:last].searchsorted(fault.start, "right"),
                first + starts[first:last].searchsorted(fault.end),
            )
            is_on_boundary = (starts[rows] < fault.start) | (ends[rows] > fault.end)
            for name, column in measured.items():
                if is_partial and (value := getattr(fault, name)) is not None:
                    differs = np.abs(column[rows] - value) > FAULT_TOLERANCE * value
                    marks[name][rows] |= is_on_boundary | ~differs
            has_loss = is_partial and fault.loss is not None
            event_lengths = np.maximum(lengths[rows], fault.burst or 1)
            if has_loss:
                own_bursts = bursts[rows].with_columns(event_length=event_lengths)
                is_own = ~(is_replaced[rows] | is_on_boundary)
                if _contradicts_loss(own_bursts.filter(is_own), fault):
                    continue
            losses[rows], lengths[rows] = np.maximum(losses[rows], fault.loss or 0), event_lengths
            marks["loss"][rows] |= has_loss
            is_replaced[rows] |= fault.loss is not None
    return bursts.with_columns(
        *(pl.Series(f"has_scripted_{name}", mark) for name, mark in marks.items()),
        scripted_loss=_scale_loss(pl.lit(pl.Series(losses))),
        event_length=lengths,
    )


def _list_periods(bursts: pl.DataFrame) -> pl.DataFrame:
    """Return `LinkEstimates.periods`. Each extends to the next one, or to its pass's bounds."""
    airtime, pass_key = pl.col("end") - pl.col("start"), ("link", "pass_start")
    is_in_contact = pl.col("end") <= pl.col("contact_end")  # the next row may have other values
    is_timed = is_in_contact & (airtime >= MIN_TIMED_AIRTIME * pl.col("segment_count"))
    is_timed &= ~pl.col("has_scripted_rate")
    measured_rate = pl.when(is_timed).then(pl.col("size") * (8.0 * SECOND) / airtime)
    rate_step = ((pl.col("measured_rate") / pl.col("rate")).log() / RATE_RESOLUTION).round()
    constant_names = (*pass_key, "pass_end", "rate", "delay", "loss")
    periods = (
        bursts.with_columns(measured_rate=measured_rate)
        .with_columns(rate_step=rate_step.forward_fill().backward_fill().over(pass_key))
        .with_columns(period=pl.struct(*constant_names, "rate_step").rle_id())
        .group_by("period", maintain_order=True)
        .agg(
            pl.col(*constant_names, "start").first(),
            pl.col("measured_rate").median(),
            pl.col("measured_delay").filter(is_in_contact & ~pl.col("has_scripted_delay")).max(),
            pl.col("size").sum(),
            burst_count=pl.len(),
            burst_start=pl.col("start").first(),
        )
    )
    is_first = pl.col("start") == pl.col("start").first().over(pass_key)
    return periods.with_columns(
        start=pl.when(is_first).then("pass_start").otherwise("start"),
        end=pl.coalesce(pl.col("start").shift(-1).over(pass_key), "pass_end"),
    )


def remove_permanent_time(plan: Plan, frame: pl.DataFrame) -> pl.DataFrame:
    """Return the rows of `frame` whose "link" and "pass_start" are those of a scheduled pass."""
    passes = find_passes(plan.contacts)
    keys = pl.DataFrame({"link": passes.link, "pass_start": passes.start})
    keys = keys.filter(find_permanent_rows(plan, passes)).cast(frame.select(keys.columns).schema)
    return frame.join(keys, on=keys.columns, how="anti", maintain_order="left")


def estimate_links(
    plan: Plan, processing_delay: int, read_records: RecordReader, faults: Sequence[LinkFault] = ()
) -> LinkEstimates:
    """The effects of the `change` faults `faults` are no measurements, and no outages."""
    size, received = pl.col("size"), pl.col("received")
    is_silent, pass_key = received == 0, ("link", "pass_start")
    is_unscripted = ~pl.col("has_scripted_loss")
    events, is_outage = pl.col("segment_count") / pl.col("event_length"), pl.col("is_outage")
    lost_share = 1 - received / size
    # A burst that lacks only a long head or tail would raise the rate with which it is compared.
    is_truncated = (lost_share * events >= MIN_TRUNCATED_EVENT_COUNT) & (
        (_SPAN_SHARE - received / size) * events < 0.5
    )
    is_typical = is_unscripted & ~is_silent & ~is_truncated
    received_share = received.filter(is_typical).sum() / size.filter(is_typical).sum()
    observed_loss_rate = (1 - received_share).over("link").fill_nan(0)
    random_loss = pl.max_horizontal(observed_loss_rate, "loss", "scripted_loss", MIN_ASSUMED_LOSS)
    log_probability = (events * pl.col("random_loss").log()).sum().over("stretch")
    bursts = (
        _mark_scripted_values(_match_bursts(plan, processing_delay, read_records), faults, plan.end)
        .with_columns(stretch=pl.struct(*pass_key, is_silent).rle_id(), random_loss=random_loss)
        .with_columns(
            is_outage=is_silent & (log_probability < math.log(OUTAGE_SIGNIFICANCE)),
            previous=pl.coalesce(pl.col("last_end").forward_fill().over(pass_key), "pass_start"),
            next=pl.coalesce(pl.col("first_start").backward_fill().over(pass_key), "pass_end"),
        )
    )
    # The bursts next to an outage are partly inside it.
    is_near_outage = (
        is_outage | is_outage.shift(1, fill_value=False) | is_outage.shift(-1, fill_value=False)
    )
    # A shorter outage silences no whole burst. This is the Chernoff bound of its Poisson count.
    deviance = events * (lost_share * ((lost_share / random_loss).log() - 1) + random_loss)
    is_cut = (lost_share > random_loss) & (deviance > -math.log(OUTAGE_SIGNIFICANCE))
    is_clear = ~(is_near_outage | pl.col("is_cut")) & is_unscripted
    bursts = bursts.with_columns(is_cut=is_cut & ~is_near_outage).with_columns(is_clear=is_clear)
    is_clear = pl.col("is_clear")
    links = bursts.group_by("link").agg(
        burst=pl.col("burst").max(),
        lost_segments=(pl.col("segment_count") * lost_share * is_clear).sum(),
        segments=(size * is_clear).sum() / LOSS_UNIT,
    )
    outages = bursts.filter(is_outage).select(
        *pass_key, "pass_end", "track", start="previous", end="next"
    )
    start, end = pl.col("start"), pl.col("end")
    length = (lost_share * (end - start)).cast(pl.Int64)
    is_head_lost = pl.col("first_start") - start > end - pl.col("last_end")
    cut_start = pl.when(is_head_lost).then(start).otherwise(end - length)
    cuts = bursts.filter("is_cut").select(
        *pass_key, "pass_end", "track", start=cut_start, end=cut_start + length
    )
    outages = pl.concat([outages, cuts])
    passes = remove_permanent_time(plan, bursts.select(*pass_key, "track").unique())
    return LinkEstimates(
        links, _list_periods(bursts), outages.unique().sort("link", "start"), passes
    )
