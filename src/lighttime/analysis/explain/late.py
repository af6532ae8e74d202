"""Lists the submissions that arrived after their deadline, each with its cause."""

from typing import Final

from lighttime.analysis.explain.advice import Advice, format_bundle
from lighttime.analysis.explain.causes import describe_cause
from lighttime.analysis.explain.diagnosis import FailureClassifier
from lighttime.analysis.explain.undelivered import find_missed, select_bundle
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.metrics.outcomes import Outcome
from lighttime.analysis.tables import sort_table
from lighttime.analysis.text_table import NO_VALUE, TextTable, escape_controls
from lighttime.plan.units import describe_duration, describe_size, format_count

_HEADERS: Final = ("bundle", "name", "bytes", "deadline", "delivered", "late by", "cause")


def explain_late(run: FinishedRun, limit: int, replay_seconds: float) -> str:
    """Describe the first `limit` late submissions (0: all), by time of submission."""
    ranges = find_missed(run)
    ranges = sort_table(ranges[ranges.outcome == Outcome.DELIVERED.value], "created")
    late_count, classifier = int(ranges.count.sum()), FailureClassifier(run)
    causes: dict[str, Advice] = {}  # by title, described for their first submission
    rows: list[tuple[str, ...]] = []
    for row in range(len(ranges)):
        for index in range(min(ranges.count.item(row), (limit or late_count) - len(rows))):
            bundle, time = select_bundle(ranges, row, index), ranges.time.item(row)
            flow = run.plan.flows[bundle.stream]
            due_time = bundle.created + classifier.get_time_limit(bundle)
            advice = describe_cause(classifier, bundle, replay_seconds)
            causes.setdefault(advice.title, advice)
            rows.append(
                (
                    format_bundle(run.plan, bundle),
                    flow.get_submission_name(bundle.sequence) or NO_VALUE,
                    describe_size(flow.get_size(bundle.sequence)),
                    run.format_time(due_time),
                    run.format_time(time),
                    describe_duration(time - due_time),
                    advice.title,
                )
            )
    caption = f"Showing {len(rows):,} of {late_count:,} late bundles; --limit 0 shows all."
    table = TextTable("Late", _HEADERS, rows, caption if len(rows) < late_count else "")
    sections = [table.format_text() if rows else "No bundle arrived after its deadline."]
    for advice in causes.values():
        lines = [advice.format_heading(), *(f"  {line}" for line in advice.evidence)]
        sections.append("\n".join(map(escape_controls, lines)))
    if count := run.summary.bundles.offered - run.summary.bundles.delivered:
        sections.append(
            f"NOT delivered: {format_count(count, 'bundle')}; `explain` without --late lists them."
        )
    return "\n\n".join(sections)
