"""Describes what the replays of candidate changes recovered."""

import shlex
from collections.abc import Iterable, Iterator
from typing import Final

from lighttime.analysis.explain.impact import list_flow_losses
from lighttime.analysis.explain.timers import find_timer_storms
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.formatting import join_names
from lighttime.analysis.text_table import TextTable
from lighttime.plan.units import describe_duration, describe_size, format_count
from lighttime.scenario.changed_files import REQUEST_NAME
from lighttime.scenario.changes import Attempt, Change, RemedyReport, SeedTest, expand_assignments

ADVICE_NAME: Final = "advice.toml"
ADVICE_SCENARIO_NAME: Final = "advice"
_MAX_FLOW_COUNT: Final = 3
_MAX_LINE_COUNT: Final = 6  # of each kind; the report's table has all
_MIN_AIRTIME_SAVING: Final = 0.5


def is_improvable(run: FinishedRun) -> bool:
    """Return whether `run` has a failure that a replay of its flows would reproduce."""
    if not run.summary.has_passed or run.summary.is_stopped:
        return False
    flows = (run.flow_summaries[stream] for stream in range(len(run.plan.flows)))
    has_misses = any(flow.late or flow.bundles.delivered < flow.bundles.offered for flow in flows)
    return has_misses or bool(run.plan.flows and find_timer_storms(run))


def _describe_change(run: FinishedRun, change: Change) -> str:
    assignments = expand_assignments(run.run_config.settings, change.assignments)
    return f"set {join_names(assignments, _MAX_LINE_COUNT)}" if assignments else change.description


def _describe_changes(run: FinishedRun, attempt: Attempt) -> str:
    return ", and ".join(_describe_change(run, change) for change in attempt.changes)


def _list_assignments(run: FinishedRun, attempt: Attempt) -> list[str]:
    assignments = (item for change in attempt.changes for item in change.assignments)
    return expand_assignments(run.run_config.settings, assignments)


def _format_set_options(assignments: list[str]) -> str:
    return shlex.join(word for assignment in assignments for word in ("--set", assignment))


def format_options(run: FinishedRun, report: RemedyReport) -> str:
    """Return the arguments of `lighttime run` that make all changes of `report.best`.

    Return "" if they need a scenario that the run directory lacks.
    """
    if not (attempt := report.best):
        return ""
    if attempt.needs_scenario:
        path = run.directory / ADVICE_SCENARIO_NAME
        return shlex.quote(str(path)) if report.is_saved else ""
    assignments = _list_assignments(run, attempt)
    if len(assignments) > _MAX_LINE_COUNT and report.is_saved:
        return shlex.join(["--settings", str(run.directory / ADVICE_NAME)])
    return _format_set_options(assignments)


def describe_effect(run: FinishedRun, baseline: Attempt, attempt: Attempt) -> str:
    recovered_size = baseline.undelivered_bytes - attempt.undelivered_bytes
    missing_size = describe_size(baseline.undelivered_bytes)
    if recovered_size < 0:
        text = f"loses {describe_size(-recovered_size)} more"
    elif not attempt.undelivered_bytes:
        text = f"recovers all {missing_size}" if recovered_size else "still delivers everything"
    elif recovered_size and describe_size(recovered_size) == missing_size:
        text = f"recovers all but {describe_size(attempt.undelivered_bytes)} of {missing_size}"
    else:
        text = f"recovers {describe_size(recovered_size)} of {missing_size}"
    # The net gain hides new losses, so the flows that only `attempt` misses are listed too.
    counts = baseline.undelivered_counts, attempt.undelivered_counts
    losses = list_flow_losses(run, dict(enumerate(map(max, *counts))))
    if attempt.undelivered_count and len(losses) > 1:
        parts = []
        for loss in losses[:_MAX_FLOW_COUNT]:
            before, after = (sum(item[stream] for stream in loss.streams) for item in counts)
            parts.append(f"{loss.name} {before:,} -> {after:,}")
        text += f" (undelivered bundles: {', '.join(parts)})"
    if attempt.wasted_airtime < (1 - _MIN_AIRTIME_SAVING) * baseline.wasted_airtime:
        saving = describe_duration(baseline.wasted_airtime - attempt.wasted_airtime)
        text += f", and cuts the airtime of retransmissions and control by {saving}"
    if late_increase := attempt.late_count - baseline.late_count:
        noun = "more bundle" if late_increase > 0 else "fewer bundle"
        text += f", with {format_count(abs(late_increase), noun)} after the deadline"
    return text


def describe_seed_test(test: SeedTest) -> str:
    before, after = test.baseline_counts, test.remedy_counts
    text = (
        f"With {len(after)} further seeds, it misses {format_count(sum(after), 'bundle')} instead "
        f"of {sum(before):,}, and is on time with {after.count(0)} instead of {before.count(0)}."
    )
    return text + " Chance can explain its gain in this run." * (sum(after) >= sum(before) > 0)


def _describe_attempts(run: FinishedRun, report: RemedyReport, baseline: Attempt) -> Iterator[str]:
    """Describe the best attempts, and the best single change of each other group."""

    def describe_attempt(label: str, attempt: Attempt) -> str:
        effect = describe_effect(run, baseline, attempt)
        return f"{label}: {_describe_changes(run, attempt)}. That {effect}."

    if not baseline.undelivered_bytes and any(not item.scripted for item in run.summary.restarts):
        yield "An unchanged replay has no unscripted restart, stop or client, and loses nothing."
    if not (best := report.best):
        yield "None of the replayed changes helps."
    else:
        if attempt := report.best_settings:
            yield describe_attempt("Best without a change to the plan", attempt)
            if not any(change.setting_edits for change in attempt.changes):
                yield f"Its settings: {_format_set_options(_list_assignments(run, attempt))}"
        yield describe_attempt("Best", best)
        if report.seed_test:
            yield describe_seed_test(report.seed_test)
        if options := format_options(run, report):
            subject = "options for lighttime run"
            if best.needs_scenario:
                subject = "scenario for lighttime run, with this run's seed, traffic and settings"
            elif options.startswith("--settings"):
                subject += ", in place of this run's --settings and --set"
            yield f"Its {subject}: {options}"
        if best.needs_scenario and report.is_saved:
            path = run.directory / ADVICE_SCENARIO_NAME / REQUEST_NAME
            yield f"The same as changes to your files: {path}"
        if not report.is_minimal:
            yield "The budget ended before the advice was reduced, so it may have needless parts."
    stated = [item for item in (best, report.best_settings) if item]
    singles: dict[str, Attempt] = {}
    for attempt in report.attempts:
        # Passes that help are stated only after their reduction.
        if len(attempt.changes) == 1 and not (best and attempt.needs_scenario):
            singles.setdefault(attempt.changes[0].group or attempt.changes[0].description, attempt)
    others = [attempt for attempt in singles.values() if attempt not in stated]
    yield from (describe_attempt("Tested", item) for item in others[: _MAX_LINE_COUNT - 1])


def describe_remedies(
    run: FinishedRun, report: RemedyReport | None, suggestions: Iterable[str]
) -> list[str]:
    """Describe the replayed changes, then the `suggestions` that no replay can test."""
    lines: list[str] = []
    if report and report.baseline and report.attempts:
        lines += _describe_attempts(run, report, report.baseline)
    if report and report.error:
        lines.append(f"A replay failed: {report.error}")
    elif report and not report.is_finished:
        state = "all changes were" if lines else "any change was"
        lines.append(f"The budget ended before {state} replayed; use a larger --budget.")
    lines += [f"Not tested: {text[0].lower()}{text[1:]}" for text in dict.fromkeys(suggestions)]
    return lines


def tabulate_remedies(run: FinishedRun, report: RemedyReport) -> TextTable:
    attempts = [report.baseline, *report.attempts] if report.baseline else []
    rows = [
        (
            _describe_changes(run, attempt) or "none",
            describe_effect(run, attempts[0], attempt) if attempt.changes else "",
            describe_size(attempt.undelivered_bytes),
            f"{attempt.late_count:,}",
            describe_duration(attempt.max_latency),
            describe_duration(attempt.wasted_airtime),
        )
        for attempt in attempts
    ]
    headers = ("change", "result", "undelivered", "late", "max latency", "wasted airtime")
    caption = "Each replay has this run's contacts, faults and seed, but no client's bundles."
    best_rows = [row for row, attempt in enumerate(attempts) if attempt == report.best]
    return TextTable("Changes and their results", headers, rows, caption, best_rows)
