"""The text report of `lighttime links`."""

from collections.abc import Callable, Iterator, Sequence
from typing import Final

from lighttime.analysis.formatting import format_seconds
from lighttime.analysis.text_table import NO_VALUE, TextTable
from lighttime.links.records import OUTCOME_NAMES
from lighttime.links.summary import Comparison, LinksSummary, LinkTraffic
from lighttime.plan.units import describe_size, format_count

REPORT_NAME: Final = "report.txt"


def _format_link_name(link: LinkTraffic) -> str:
    return f"{link.source}->{link.destination}"


def _build_link_table(links: list[LinkTraffic]) -> TextTable:
    headers = [name.replace("_", " ") for name in OUTCOME_NAMES]
    rows = [
        [
            _format_link_name(link),
            describe_size(link.sent_bytes),
            *(f"{count:,}" for count in link.datagrams.values()),
            format_seconds(link.delay_error_s.max) if link.delay_error_s else NO_VALUE,
            f"{link.late_datagrams:,}",
        ]
        for link in links
        if any(link.datagrams.values())
    ]
    caption = "Counts are datagrams. Delay errors are in wall time; 1% is of the link's own delay."
    return TextTable("Links", ["link", "sent", *headers, "max error", "over 1%"], rows, caption)


def _format_row(
    name: str, values: Sequence[float | None], format_value: Callable[[float], str]
) -> list[str]:
    """`values` are the measured one, then the predictions. Each of those gets its difference."""
    measured, cells = values[0], [name]
    for index, value in enumerate(values):
        cells.append(NO_VALUE if value is None else format_value(value))
        if index:
            cells.append(
                f"{measured / value - 1:+.1%}" if value and measured is not None else NO_VALUE
            )
    return cells


def _list_comparison_rows(result: Comparison, links: list[LinkTraffic]) -> Iterator[list[str]]:
    runs = result.measured, result.predicted, result.predicted_without_waits
    for priority in dict.fromkeys(name for run in runs for name in run.latency):
        latencies = [run.latency.get(priority) for run in runs]
        counts = [latency.count if latency else 0 for latency in latencies]
        yield _format_row(f"{priority} delivered", counts, "{:,}".format)
        for field in "p50", "p90", "max":
            values = [getattr(latency, field, None) for latency in latencies]
            yield _format_row(f"{priority} latency {field}", values, format_seconds)
    for link, *sizes in zip(links, *(run.sent_bytes for run in runs), strict=True):
        if any(sizes):
            yield _format_row(_format_link_name(link), sizes, describe_size)


def _format_comparison(result: Comparison, links: list[LinkTraffic]) -> str:
    program = result.program.upper()
    headers = ["", program, "predicted", "difference", "without waits", "difference"]
    caption = (
        f"{program} delivered {result.delivered:,} of "
        f"{format_count(result.offered, 'submission')} intact, {result.late:,} of them late, and "
        f"{format_count(result.unexpected_files, 'duplicate or corrupt file')}. Submissions "
        f"lagged by at most {format_seconds(result.max_submission_lag_s)} of plan time."
    )
    return TextTable(
        program, headers, [*_list_comparison_rows(result, links)], caption
    ).format_text()


def _format_verdict(summary: LinksSummary) -> str:
    lines = list(summary.errors)
    for violation in summary.violations:
        lines.append(f"{violation.check} ({violation.count:,}): {violation.description}")
        lines += [f"  {example}" for example in violation.examples]
    if summary.socket_overflows or summary.unread_datagrams:
        lines.append(
            f"{format_count(summary.socket_overflows, 'datagram')} overflowed a socket of this "
            f"machine, {summary.unread_datagrams:,} of them at the relay. Lower --speed, or raise "
            "net.core.rmem_max and net.core.rmem_default."
        )
    late_count = sum(link.late_datagrams for link in summary.links)
    if late_count and not summary.violations:
        lines.append(
            f"On links with delays below a minute, {format_count(late_count, 'datagram')} arrived "
            "late by more than 1% of the delay, but within 1% of a plan minute."
        )
    verdict = "Audit passed: the link promise held" if summary.has_passed else "AUDIT FAILED"
    lines.append(
        f"{verdict} in {format_count(summary.promises['link'].checked, 'check')}, over "
        f"{format_seconds(summary.plan_time_s)} at {summary.speed:g}x."
    )
    return "\n".join(lines)


def format_report(summary: LinksSummary) -> str:
    sections = [_build_link_table(summary.links).format_text()]
    if summary.comparison:
        sections.append(_format_comparison(summary.comparison, summary.links))
    return "\n\n".join([*sections, _format_verdict(summary)]) + "\n"
