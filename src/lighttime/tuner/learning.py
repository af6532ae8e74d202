"""Corrects the sample model from measured runs, and lists where they contradict the plan."""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import Final

import numpy as np
import polars as pl

from lighttime.analysis.text_table import TextTable
from lighttime.ledger.schema import FEEDBACK
from lighttime.plan.errors import InputError
from lighttime.plan.model import ContactTable, Plan
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import list_hop_names
from lighttime.plan.units import describe_duration, describe_size
from lighttime.protocol.ltp.parameters import MAX_BLOCK_SIZE
from lighttime.scenario.model import ErrorModel
from lighttime.solvers.derived import FORECAST_FACTOR, STORAGE_FACTOR
from lighttime.solvers.derived_forecast import forecast_traffic
from lighttime.tuner.link_estimates import LinkEstimates, estimate_links
from lighttime.tuner.outcome import RecordReader, measure_outcome
from lighttime.tuner.samples import Outages, SampleModel

TOLERANCE: Final = 0.01  # of a delay or a rate
COUNT_TOLERANCE: Final = 0.2  # of an expected count
MIN_DEVIANCE: Final = 16  # four standard deviations, because each link is a separate test
MIN_LOSS_EVENT_COUNT: Final = 10  # fewer are reported as a count, not as a rate


@dataclass(frozen=True)
class MeasuredRun:
    name: str
    plan: Plan
    settings: Settings
    read_records: RecordReader


@dataclass
class Findings:
    contradictions: list[str] = field(default_factory=list)
    tables: list[TextTable] = field(default_factory=list)


def list_link_names(plan: Plan) -> list[str]:
    pairs = zip(list_hop_names(plan), plan.link_type.tolist(), strict=True)
    return [f"{hop} ({plan.link_types[link_type]})" for hop, link_type in pairs]


def _differs_significantly(count: float, expected: float) -> bool:
    """Test a Poisson count by its deviance: the normal approximation fails for a few events."""
    if abs(count - expected) <= COUNT_TOLERANCE * expected:
        return False
    if not expected:
        return True
    log_ratio = math.log(count / expected) if count else 0
    return 2 * (count * log_ratio - count + expected) > MIN_DEVIANCE


def _estimate_plan_links(plan: Plan, run: MeasuredRun) -> LinkEstimates:
    """Return the estimates of `run` for the links that `plan` has too, with its link indexes."""
    estimates = estimate_links(run.plan, run.settings.processing_delay, run.read_records)
    indexes = {name: link for link, name in enumerate(list_link_names(plan))}
    mapping = {link: indexes.get(name) for link, name in enumerate(list_link_names(run.plan))}
    if set(mapping.values()) <= {None}:
        raise InputError(f"{run.name}: the run shares no link with the scenario")
    link = pl.col("link").replace_strict(mapping, return_dtype=pl.Int64)
    links, outages = (
        frame.with_columns(link).drop_nulls("link")
        for frame in (estimates.links, estimates.outages)
    )
    return replace(estimates, links=links, outages=outages.sort("link", "start"))


def _correct_contacts(plan: Plan, links: pl.DataFrame, findings: Findings) -> ContactTable:
    table = plan.contacts
    delay, rate, loss = table.delay.copy(), table.rate.copy(), table.loss.copy()
    merged = links.group_by("link").agg(
        pl.col("excess_delay", "planned_loss", "burst").max(),
        pl.col("rate_ratio").min(),
        pl.col("lost_segments", "segments").sum(),
    )
    names = list_link_names(plan)
    report_rows: list[tuple[str, ...]] = []
    for link, excess, planned_loss, burst, rate_ratio, lost, sent in sorted(merged.iter_rows()):
        rows = slice(table.offsets[link], table.offsets[link + 1])
        planned_delay = int(delay[rows].max(initial=0))
        measured_loss = round(min(1, lost / max(sent, 1)), 9)
        delays = describe_duration(planned_delay), describe_duration(planned_delay + excess)
        losses = f"{planned_loss:.3%}", f"{measured_loss:.3%}"
        if lost < MIN_LOSS_EVENT_COUNT * burst:
            losses = losses[0], f"{lost:.0f} of {sent:,.0f} segments"
        report_rows.append((names[link], *delays, *losses))
        differences = []
        if abs(excess) > TOLERANCE * planned_delay:
            delay[rows] = np.maximum(0, delay[rows] + excess)
            differences.append(f"the light time is {delays[1]}, planned {delays[0]}")
        if abs(rate_ratio - 1) > TOLERANCE:
            rate[rows] = np.ceil(rate[rows] * rate_ratio)
            differences.append(f"the rate is {rate_ratio:.0%} of the planned rate")
        if _differs_significantly(lost / burst, planned_loss * sent / burst):
            loss[rows] = measured_loss
            differences.append(f"the segment loss is {losses[1]}, planned {losses[0]}")
        findings.contradictions += [f"{names[link]}: {text}" for text in differences]
    headers = "Link", "Planned delay", "Measured delay", "Planned loss", "Measured loss"
    findings.tables.append(TextTable("Measured links", headers, report_rows))
    return replace(table, delay=delay, rate=rate, loss=loss)


def _correct_error_model(
    model: SampleModel, estimates: list[LinkEstimates], findings: Findings
) -> ErrorModel:
    """Keep the declared model unless significantly more passes were damaged than it predicts."""
    counts = Counter[str](lost=0, late=0, cut_short=0, interrupted=0)
    fractions = []
    for estimate in estimates:
        damaged = estimate.outages.group_by("link", "pass_start", "pass_end").agg(
            pl.col("start").min(),
            pl.col("end").max(),
            length=(pl.col("end") - pl.col("start")).sum(),
        )
        for _, pass_start, pass_end, start, end, length in damaged.iter_rows():
            if pass_end - pass_start >= model.plan.permanent_duration:
                continue
            kind = (
                "late" if start == pass_start else "cut_short" if end == pass_end else "interrupted"
            )
            if length < pass_end - pass_start:
                fractions.append(length / (pass_end - pass_start))
            counts[kind if length < pass_end - pass_start else "lost"] += 1
    pass_count = max(1, sum(estimate.pass_count for estimate in estimates))
    declared = {kind: getattr(model.error_model, kind) for kind in counts}
    measured = {kind: count / pass_count for kind, count in counts.items()}
    rows: list[tuple[str, ...]] = [
        (kind, f"{declared[kind]:.1%}", f"{measured[kind]:.1%}") for kind in counts
    ]
    title = f"Reliability of {pass_count} used passes"
    findings.tables.append(TextTable(title, ("Damage", "Declared", "Measured"), rows))
    expected = pass_count * sum(declared.values())
    if counts.total() <= expected or not _differs_significantly(counts.total(), expected):
        return model.error_model
    findings.contradictions.append(
        f"{counts.total()} of {pass_count} used passes were damaged; "
        f"the declared error model predicts {expected:.1f}"
    )
    bounds = {"min_fraction": min(fractions), "max_fraction": max(fractions)} if fractions else {}
    return ErrorModel(**measured, **bounds)


def _compare_round_trips(run: MeasuredRun) -> TextTable:
    round_trip = pl.col("round_trip")
    hops = (
        pl.DataFrame(dict(run.read_records(FEEDBACK)))
        .group_by("node", "peer")
        .agg(pl.col("expected").median(), round_trip.median(), p99=round_trip.quantile(0.99))
    )
    rows = [
        (run.plan.format_hop(node, peer), *map(describe_duration, times))
        for node, peer, *times in hops.sort("node", "peer").iter_rows()
    ]
    return TextTable(f"Round trips in {run.name}", ("Hop", "Planned median", "Median", "p99"), rows)


def _compare_demands(run: MeasuredRun, findings: Findings) -> TextTable:
    plan = run.plan
    outcome = measure_outcome(plan, run.read_records)
    forecast = forecast_traffic(plan, run.settings)
    subjects: list[tuple[str, Callable[[float], str]]]
    subjects = [(f"worst latency of {flow.name}", describe_duration) for flow in plan.flows]
    subjects += [(f"peak storage of {node.name}", describe_size) for node in plan.nodes]
    predictions = [*forecast.latency, *forecast.peak_storage.round()]
    # As in the plan-only limits: a repair can wait for a contact, and a block is stored whole.
    repair_time = 4 * plan.contacts.delay.max(initial=0)
    peaks = forecast.peak_storage
    thresholds = [
        *(FORECAST_FACTOR * (forecast.latency + forecast.contact_gap + repair_time)),
        # The forecast omits the partial blocks and fragments at a node that only receives.
        *np.where(peaks > 0, STORAGE_FACTOR * (peaks + MAX_BLOCK_SIZE), np.inf),
    ]
    rows: list[tuple[str, ...]] = [("p99 latency", "", describe_duration(outcome.p99_latency))]
    for (subject, describe), predicted, threshold, measured in zip(
        subjects, predictions, thresholds, outcome.demands, strict=True
    ):
        rows.append((subject, describe(predicted), describe(measured)))
        if measured > threshold > 0:
            findings.contradictions.append(
                f"the {subject} in {run.name} is {describe(measured)}, "
                f"forecast {describe(predicted)}"
            )
    return TextTable(f"Latency and storage in {run.name}", ("", "Forecast", "Measured"), rows)


def _convert_outages(plan: Plan, outages: pl.DataFrame) -> Outages:
    offsets = outages["link"].to_numpy().searchsorted(np.arange(len(plan.link_source) + 1))
    return offsets, outages["start"].to_numpy(), outages["end"].to_numpy()


def learn_from_runs(model: SampleModel, runs: list[MeasuredRun]) -> tuple[SampleModel, Findings]:
    findings = Findings()
    if not runs:
        return model, findings
    plan = model.plan
    estimates = [_estimate_plan_links(plan, run) for run in runs]
    contacts = _correct_contacts(plan, pl.concat(item.links for item in estimates), findings)
    error_model = _correct_error_model(model, estimates, findings)
    for run in runs:
        findings.tables += [_compare_round_trips(run), _compare_demands(run, findings)]
    outages = [_convert_outages(plan, estimate.outages) for estimate in estimates]
    return SampleModel(plan, contacts, error_model, outages), findings
