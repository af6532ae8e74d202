"""Corrects the sample model from measured runs, and lists where they contradict the plan."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from typing import Final

import numpy as np
import polars as pl
from msgspec import structs

from lighttime.analysis.text_table import TextTable
from lighttime.ledger.schema import FEEDBACK
from lighttime.plan.constants import MAX_SHORT_DELAY
from lighttime.plan.model import ContactTable, FloatArray, Plan
from lighttime.plan.name_classes import classify_names
from lighttime.plan.settings_file import list_hop_names
from lighttime.plan.units import describe_duration
from lighttime.replay.samples import Outages, SampleModel, list_link_names
from lighttime.scenario.conditions import DAMAGE_KINDS, MAX_RATE_FACTOR, LinkModel
from lighttime.scenario.damage import tabulate_link_models
from lighttime.scenario.intervals import clip_to_windows
from lighttime.scenario.link_values import differs_from_rate_rule
from lighttime.scenario.model import Scenario
from lighttime.tuner.learning.estimators import Damage, estimate_failures
from lighttime.tuner.learning.link_estimates import LinkEstimates, remove_permanent_time
from lighttime.tuner.learning.plan_comparison import estimate_plan_links
from lighttime.tuner.learning.planned_passes import PlannedPasses, count_damage_shares
from lighttime.tuner.learning.runs import MeasuredRun

TOLERANCE: Final = 0.01  # of a delay or a rate
COUNT_TOLERANCE: Final = 0.2  # of an expected count
MIN_DEVIANCE: Final = 16  # four standard deviations, because each link is a separate test
MIN_LOSS_EVENT_COUNT: Final = 10  # fewer give no rate; the edges of outages can cause them


@dataclass
class Findings:
    contradictions: list[str] = field(default_factory=list)
    tables: list[TextTable] = field(default_factory=list)


def _differs_significantly(count: float, expected: float) -> bool:
    """Test a Poisson count by its deviance: the normal approximation fails for a few events."""
    if abs(count - expected) <= COUNT_TOLERANCE * expected:
        return False
    if not expected:
        return True
    log_ratio = math.log(count / expected) if count else 0
    return 2 * (count * log_ratio - count + expected) > MIN_DEVIANCE


def _summarize_links(estimates: LinkEstimates) -> pl.DataFrame:
    """Add to `estimates.links` the largest excess delay, and the rate ratio of the median burst.

    That is null if no burst was timed. `pass_count` is the number of used passes.
    """
    size, ratio = pl.col("size"), pl.col("rate_ratio")
    counts = (pl.col("burst_count") * ratio.is_not_null()).sort_by(ratio)
    deviations = estimates.periods.group_by("link").agg(
        pl.col("excess_delay").max().fill_null(0),
        ratio.sort().filter(2 * counts.cum_sum() >= counts.sum()).first(),
        planned_loss=(pl.col("planned_loss") * size).sum() / size.sum(),
    )
    pass_counts = estimates.passes.group_by("link").agg(pass_count=pl.len())
    links = estimates.links.join(deviations, on="link").join(pass_counts, on="link", how="left")
    return links.with_columns(pl.col("pass_count").fill_null(0))


def _correct_contacts(
    plan: Plan, rules: dict[str, FloatArray], links: pl.DataFrame, findings: Findings
) -> tuple[ContactTable, list[LinkModel]]:
    """Return the measured values, and rules for the mean rates that contradict `rules`."""
    table, hop_names, rate_rules = plan.contacts, list_hop_names(plan), []
    delay, rate, loss = table.delay.copy(), table.rate.copy(), table.loss.copy()
    merged = links.group_by("link").agg(
        pl.col("excess_delay", "planned_loss", "burst").max(),
        pl.col("rate_ratio", "pass_count").sort_by("rate_ratio", nulls_last=True).first(),
        pl.col("lost_segments", "segments").sum(),
    )
    names = list_link_names(plan)
    report_rows: list[tuple[str, ...]] = []
    for link, excess, planned_loss, burst, ratio, count, lost, sent in sorted(merged.iter_rows()):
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
        if is_corrected := ratio is not None and abs(ratio - 1) > TOLERANCE:
            rate[rows] = np.rint(rate[rows] * ratio).clip(1)
        factor, spread = rules["rate_factor"][link], rules["rate_spread"][link]
        if ratio is not None and differs_from_rate_rule(ratio, factor, spread, count):
            if is_corrected or ratio < factor:
                declared = f"; the error model has {factor:.0%}" * bool(factor != 1)
                differences.append(f"the rate is {ratio:.0%} of the planned rate{declared}")
            if (factor != 1 or spread) and (ratio < factor or factor == 1):
                ends = hop_names[link], plan.link_types[plan.link_type[link]]
                rate_rules.append(LinkModel(*ends, rate_factor=min(ratio, MAX_RATE_FACTOR)))
        counts = lost / burst, planned_loss * sent / burst
        if max(counts) >= MIN_LOSS_EVENT_COUNT and _differs_significantly(*counts):
            loss[rows] = measured_loss
            differences.append(f"the segment loss is {losses[1]}, planned {losses[0]}")
        findings.contradictions += [f"{names[link]}: {text}" for text in differences]
    headers = "Link", "Planned delay", "Measured delay", "Planned loss", "Measured loss"
    findings.tables.append(TextTable("Measured links", headers, report_rows))
    return replace(table, delay=delay, rate=rate, loss=loss), rate_rules


def _find_pass_rates(
    plan: Plan,
    rules: dict[str, FloatArray],
    contacts: ContactTable,
    periods: pl.DataFrame,
    findings: Findings,
) -> ContactTable:
    """Return the planned time of those `periods` whose rate is not that in `contacts`."""
    table, ratio = plan.contacts, pl.col("rate_ratio")
    link_ratios = np.zeros(len(plan.link_source))
    np.maximum.at(link_ratios, table.link, contacts.rate / table.rate)
    outliers = periods.filter(
        (ratio / pl.Series(link_ratios).gather(periods["link"]) - 1).abs() > TOLERANCE
    )
    names, pass_counts = list_link_names(plan), pl.col("pass_start").n_unique()
    used_counts = dict(periods.group_by("link").agg(pass_counts).iter_rows())
    factors, spreads = (rules[f"rate_{name}"][outliers["link"]] for name in ("factor", "spread"))
    is_undeclared = np.abs(outliers["rate_ratio"].to_numpy() / factors - 1) > spreads + TOLERANCE
    deviations = outliers.filter(is_undeclared, (ratio - 1).abs() > TOLERANCE).group_by("link")
    for link, count, least_ratio in sorted(deviations.agg(pass_counts, ratio.min()).iter_rows()):
        findings.contradictions.append(
            f"{names[link]}: the rate differs in {count} of {used_counts[link]} used passes, and "
            f"is {least_ratio:.0%} of the planned rate in the slowest of them"
        )
    parts, indexes = clip_to_windows(table, *_convert_windows(plan, outliers))
    rates = np.rint(parts.rate * outliers["rate_ratio"].to_numpy()[indexes]).clip(1)
    return replace(parts, rate=rates.astype(np.int64))


def _group_links(plan: Plan) -> dict[str, list[int]]:
    """Return the links by class: their type, and the patterns of the names at both ends."""
    patterns = classify_names(node.name for node in plan.nodes)
    is_distant = np.zeros(len(plan.link_source), np.bool_)
    is_distant[plan.contacts.link[plan.contacts.delay > MAX_SHORT_DELAY]] = True
    classes = defaultdict(list)
    for link, ends in enumerate(zip(plan.link_source, plan.link_destination, strict=True)):
        names = "<->".join(sorted(patterns[plan.nodes[node].name] for node in ends))
        kind = plan.link_types[plan.link_type[link]] + ", long delay" * bool(is_distant[link])
        classes[f"{names} ({kind})"].append(link)
    return classes


def _list_damage(plan: Plan, outages: pl.DataFrame) -> Iterator[Damage]:
    """Yield the greatest damage of each track."""
    damaged = outages.group_by("link", "track", "pass_start", "pass_end").agg(
        pl.col("start").min(), pl.col("end").max(), length=(pl.col("end") - pl.col("start")).sum()
    )
    share = pl.col("length") / (pl.col("pass_end") - pl.col("pass_start"))
    damaged = remove_permanent_time(plan, damaged).sort(-share, "link", "pass_start")
    damaged = damaged.unique("track", keep="first", maintain_order=True)
    for _, _, pass_start, pass_end, start, end, length in damaged.rows():
        kind = "late" if start == pass_start else "cut_short" if end == pass_end else "interrupted"
        duration = pass_end - pass_start
        yield Damage(kind if length < duration else "lost", length / duration)


def _remove_scripted_outages(scenario: Scenario, outages: pl.DataFrame) -> pl.DataFrame:
    """Every sample repeats the scripted faults and crashes, so they are not also drawn."""
    plan = scenario.plan
    periods = [(fault.links, fault.start, fault.end) for fault in scenario.faults if fault.outage]
    for crash in scenario.crashes:
        start = crash.time - int(plan.contacts.delay.max(initial=0))
        end = crash.time + crash.downtime
        periods.append((plan.get_inbound_links(crash.node), start, end))
    for links, start, end in periods:
        overlaps = (pl.col("start") < end) & (pl.col("end") > start)
        outages = outages.filter(~(pl.col("link").is_in(links) & overlaps))
    return outages


def _keep_declared_damage(
    rule: LinkModel, rules: dict[str, FloatArray], links: list[int]
) -> LinkModel:
    """Return `rule` with at least the declared probability of each kind, and the longest damage."""
    values, remaining_share = dict[str, float](), 1.0
    for kind in DAMAGE_KINDS:
        values[kind] = min(
            remaining_share, max(getattr(rule, kind), rules[kind][links].max().item())
        )
        remaining_share -= values[kind]
    if rule.max_fraction is not None and any(rules[kind][links].any() for kind in DAMAGE_KINDS[1:]):
        values["max_fraction"] = max(rule.max_fraction, rules["max_fraction"][links].max().item())
    return structs.replace(rule, **values)


def _estimate_link_models(
    scenario: Scenario, estimates: list[LinkEstimates], findings: Findings
) -> list[LinkModel]:
    """Return a rule for each class with significantly more damaged passes than declared.

    A track counts once: if it is lost, its return direction has no traffic that could show that.
    """
    plan, models = scenario.plan, []
    rows: list[tuple[str, ...]] = []
    values, hop_names = tabulate_link_models(plan, scenario.error_model), list_hop_names(plan)
    intact_shares = 1 - np.sum([values[kind] for kind in DAMAGE_KINDS], axis=0)
    outages = [_remove_scripted_outages(scenario, item.outages) for item in estimates]
    planned = PlannedPasses(plan)
    background = planned.simulate_background(scenario.error_model)
    for name, links in _group_links(plan).items():
        is_member = pl.col("link").is_in(links)
        tracks = (item.passes.filter(is_member).group_by("track").min() for item in estimates)
        pass_links = np.sort(np.concatenate([frame["link"].to_numpy() for frame in tracks]))
        if not (pass_count := len(pass_links)):
            continue
        damage = [item for frame in outages for item in _list_damage(plan, frame.filter(is_member))]
        indexes = np.flatnonzero(np.isin(planned.passes.link, pass_links) & ~planned.is_permanent)
        shares = count_damage_shares(background, indexes)
        declared = 1 - intact_shares[pass_links].mean() * (1 - shares.sum(axis=1).mean())
        measured = (sum(item.kind == kind for item in damage) / pass_count for kind in DAMAGE_KINDS)
        rows.append((name, f"{pass_count:,}", *(f"{share:.1%}" for share in (declared, *measured))))
        expected = pass_count * declared
        if len(damage) > expected and _differs_significantly(len(damage), expected):
            findings.contradictions.append(
                f"{len(damage)} of {pass_count} used passes of {name} were damaged; "
                f"the declared error model predicts {expected:.1f}"
            )
            hops = [hop_names[link] for link in links]
            link_type = plan.link_types[plan.link_type[links[0]]]
            rule = estimate_failures(damage, pass_count, shares).build_rule(hops, link_type)
            models.append(_keep_declared_damage(rule, values, links))
    headers = "Links", "Used passes", "Declared damage", "Lost", "Late", "Cut short", "Interrupted"
    findings.tables.append(
        TextTable("Reliability of passes, without scripted faults", headers, rows)
    )
    return models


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


def _convert_windows(plan: Plan, windows: pl.DataFrame) -> Outages:
    offsets = windows["link"].to_numpy().searchsorted(np.arange(len(plan.link_source) + 1))
    return offsets, windows["start"].to_numpy(), windows["end"].to_numpy()


def learn_from_runs(
    scenario: Scenario, runs: list[MeasuredRun], *, measures_faults: bool = False
) -> tuple[SampleModel, Findings]:
    """With `measures_faults`, the rates and delays of scripted faults count as measured."""
    findings = Findings()
    if not runs:
        return SampleModel(scenario), findings
    plan, rules = scenario.plan, tabulate_link_models(scenario.plan, scenario.error_model)
    faults = [fault for fault in scenario.faults if not fault.outage]
    if measures_faults:
        faults = [structs.replace(fault, rate=None, delay=None) for fault in faults]
    estimates = [estimate_plan_links(plan, scenario.start, run, faults) for run in runs]
    links = pl.concat(map(_summarize_links, estimates))
    contacts, link_models = _correct_contacts(plan, rules, links, findings)
    rates = [_find_pass_rates(plan, rules, contacts, item.periods, findings) for item in estimates]
    link_models += _estimate_link_models(scenario, estimates, findings)
    findings.tables += map(_compare_round_trips, runs)
    outages = [_convert_windows(plan, estimate.outages) for estimate in estimates]
    return SampleModel(scenario, contacts, link_models, outages, measured_rates=rates), findings
