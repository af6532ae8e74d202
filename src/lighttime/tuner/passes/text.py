"""The verdict and the tables of passes, for the terminal and the page."""

from dataclasses import replace

from lighttime.analysis.formatting import format_seconds
from lighttime.analysis.report.page import Metric, Page, Section
from lighttime.analysis.text_table import TextTable, escape_controls
from lighttime.plan.units import format_count
from lighttime.tuner.passes.request import MIN_RELATED_COUNT
from lighttime.tuner.passes.result import (
    BASELINE_NAME,
    COMBINED_NAME,
    RELEASE_NAME,
    REQUEST_NAME,
    PassesSummary,
    PassResult,
)
from lighttime.tuner.passes.trials import has_lower_costs
from lighttime.tuner.whatif.result import OptionResult
from lighttime.tuner.whatif.text import format_mean


def _count_passes(count: int) -> str:
    return f"{count:,} pass{'es' * (count != 1)}"


def _sum_durations(passes: list[PassResult]) -> str:
    """Count each pass by its longer direction."""
    return format_seconds(
        sum(
            max(
                sum(row.end_s - row.start_s for row in item.contacts if row.source == source)
                for source in {row.source for row in item.contacts}
            )
            for item in passes
        )
    )


def _format_latency_change(seconds: float) -> str:
    return f"{'+-'[seconds < 0]}{format_seconds(abs(seconds))}" if seconds else "0"


def count_on_time(option: OptionResult) -> int:
    return sum(not sample.missed_count for sample in option.samples)


def _describe_samples(summary: PassesSummary, option: OptionResult) -> str:
    missed = format_mean(option.compute_mean("missed_count"))
    if not summary.is_random:
        return f"{missed} missed products"
    return (
        f"{count_on_time(option):,} of {format_count(len(option.samples), 'unseen sample')} "
        f"on time, with a mean of {missed} missed products"
    )


def describe_request(summary: PassesSummary) -> str:
    baseline = _describe_samples(summary, summary.get_option(BASELINE_NAME))
    own_count = summary.own_missed_count
    if not summary.request:
        if summary.meets_deadlines:
            verdict = "No request is needed"
        elif not summary.candidate_count:
            verdict = "The plan misses deadlines, and there is no candidate to request"
        elif not summary.is_finished:
            verdict = "The plan misses deadlines, and no request was found within the budget"
        elif summary.is_random and not own_count:
            count = min(MIN_RELATED_COUNT, len(summary.options[0].samples))
            verdict = (
                "The plan misses deadlines in some samples, and no request was found; candidates "
                "are tested only for simultaneous misses in at least "
                + format_count(count, "sample")
            )
        else:
            verdict = "The plan misses deadlines, and no tested set of candidates measurably helps"
            if summary.is_random:  # a set that only reduces the own sample's misses is dropped
                verdict += " in further samples, or ends all misses of the scenario's own"
        own = f" The scenario's own sample misses {own_count:,}." * summary.is_random
        return f"{verdict}. As planned: {baseline}.{own}"
    text = f"Request {_count_passes(len(summary.request))}, {_sum_durations(summary.request)}"
    if not summary.meets_deadlines:
        text += "; this does NOT meet the deadlines" + " reliably" * summary.is_random
        text += ", and no tested set did measurably better" * summary.is_finished
    text += f". With it: {_describe_samples(summary, summary.get_option(REQUEST_NAME))}. "
    text += f"As planned: {baseline}."
    if summary.is_random:
        costs = (
            [sample.cost for sample in summary.get_option(name).samples]
            for name in (REQUEST_NAME, BASELINE_NAME)
        )
        if not has_lower_costs(*costs):
            text += " Chance can explain any gain in these samples."
        text += (
            f" The scenario's own sample, which the search used, misses "
            f"{summary.own_missed_count_with_request:,} instead of {own_count:,}."
        )
    return text


def describe_release(summary: PassesSummary) -> str:
    tested = f"{summary.tested_release_count:,} tested, of {summary.releasable_count:,} eligible"
    if not summary.release:
        return f"No release was verified ({tested})."
    before, after = (summary.get_option(name) for name in (BASELINE_NAME, RELEASE_NAME))
    latency = after.compute_mean("mean_latency_s") - before.compute_mean("mean_latency_s")
    text = (
        f"Release {_count_passes(len(summary.release))} together, "
        f"{_sum_durations(summary.release)} ({tested}). Without them: "
        f"{_describe_samples(summary, after)}; the mean latency changes by "
        f"{_format_latency_change(latency)}."
    )
    if summary.request:
        combined = _describe_samples(summary, summary.get_option(COMBINED_NAME))
        text += f" With the request too: {combined}."
    return text


def list_conclusions(summary: PassesSummary) -> list[str]:
    lines = [describe_request(summary), describe_release(summary)]
    if not summary.is_finished:
        lines.append(
            "The budget ended during the search: a smaller or better request, or a larger "
            "release, may exist. Repeat the command to continue."
        )
    return lines


def tabulate_passes(summary: PassesSummary) -> list[TextTable]:
    def format_row(item: PassResult) -> list[str]:
        effect, missed_count = item.effect, item.effect.missed_count.mean
        return [
            *(item.link, item.start, item.end, _sum_durations([item])),
            "+" * (missed_count > 0) + format_mean(missed_count),
            _format_latency_change(effect.mean_latency_s.mean),
        ]

    headers = ["Pass", "Start", "End", "Duration", "Missed without it", "Latency without it"]
    tables = []
    if summary.request:
        caption = (
            "Each pass is omitted from the whole request, in "
            f"{format_count(len(summary.request[0].effect.seeds), 'sample')}; "
            "those that the search used come first."
        )
        tables.append(TextTable("Request", headers, [*map(format_row, summary.request)], caption))
    if summary.release:
        caption = "Each pass is released alone, in the scenario's own sample."
        tables.append(TextTable("Release", headers, [*map(format_row, summary.release)], caption))
    return tables


def format_summary(summary: PassesSummary) -> str:
    tables = [f"{table.title}\n{table.format_text()}\n" for table in tabulate_passes(summary)]
    return "\n".join([*tables, *map(escape_controls, list_conclusions(summary))])


def extend_page(page: Page, summary: PassesSummary) -> Page:
    """Return the page that compares the options of `summary`, with the passes first."""
    conclusions = list_conclusions(summary)
    option = summary.get_option(REQUEST_NAME if summary.request else BASELINE_NAME)
    metrics = [
        Metric("Request", _count_passes(len(summary.request)), f"of {summary.candidate_count:,}"),
        Metric("Release", _count_passes(len(summary.release)), f"of {summary.releasable_count:,}"),
        Metric(
            "Samples on time",
            f"{count_on_time(option):,} of {len(option.samples):,}",
            option.name,
            "ok" if summary.meets_deadlines else "warning",
        ),
    ]
    return replace(
        page,
        title=f"Passes for {summary.scenario}",
        verdict=conclusions[0],
        level="ok" if summary.meets_deadlines and summary.is_finished else "warning",
        metrics=[page.metrics[0], *metrics],
        sections=[Section("Passes", [*conclusions[1:], *tabulate_passes(summary)]), *page.sections],
    )
