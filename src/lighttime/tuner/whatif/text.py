"""The verdict and the table of options, for the terminal and the page."""

import math
from typing import Final

from lighttime.analysis.formatting import format_percent, format_seconds, join_names
from lighttime.analysis.text_table import NO_VALUE, TextTable, escape_controls
from lighttime.plan.units import describe_size, format_count
from lighttime.replay.paired import Difference
from lighttime.tuner.whatif.result import OptionResult, WhatIfSummary

_MAX_LISTED_COUNT: Final = 6
_OPTION_HEADERS: Final = (
    "Rank", "Option", "Bytes on time", "Late", "Undelivered", "Dropped", "At risk",
    "Mean latency", "Cost above the first", "Costs more in", "Ranks below",
)  # fmt: skip


def format_mean(value: float) -> str:
    """Return a mean count, with a decimal place unless it is whole, and never as a false 0."""
    return f"{value:,.0f}" if value == round(value) else f"{value:,.{1 + (abs(value) < 0.1)}f}"


def format_difference(difference: Difference) -> str:
    if not (difference.higher_count or difference.lower_count):
        return "0"
    text = f"{difference.mean:+.3g}"
    if difference.minimum == difference.maximum:
        return text
    return f"{text} ({difference.minimum:+.3g} to {difference.maximum:+.3g})"


def _format_higher_cost_count(option: OptionResult) -> str:
    probability = option.higher_cost_probability
    if probability is None or probability.low is None or probability.high is None:
        return NO_VALUE
    return (
        f"{option.cost_difference.higher_count:,} of {len(option.samples):,} "
        f"({math.floor(100 * probability.low)}% to {math.ceil(100 * probability.high)}%)"
    )


def _describe_rank(summary: WhatIfSummary, option: OptionResult) -> str:
    if option.ranks_below:
        return f"{option.ranks_below}, by {option.decided_by}"
    peer = next(item for item in summary.options if item.rank == option.rank)
    if option.compute_mean("cost") > peer.compute_mean("cost"):
        return f"undecided; costs more than {peer.name} on average"
    return ""


def _describe_undecided(summary: WhatIfSummary) -> str:
    """Name the costliest option whose rank is not worse than that of a cheaper one."""
    options = [item for item in summary.options[1:] if not item.ranks_below]
    option = max(options, key=lambda item: item.cost_difference.mean, default=None)
    if not (option and option.cost_difference.mean > 0):
        return ""
    first = summary.options[0]
    return (
        f" {option.name} has a mean cost of {option.compute_mean('cost'):.3g}, against "
        f"{first.compute_mean('cost'):.3g} for {first.name}, and costs more in "
        f"{option.cost_difference.higher_count:,} of {format_count(len(first.samples), 'sample')}. "
        "That does not decide its rank; repeat the command with more --seeds."
    )


def tabulate_options(summary: WhatIfSummary) -> TextTable:
    def format_row(option: OptionResult) -> list[str]:
        on_time_size = summary.offered_bytes - option.compute_mean("missed_bytes")
        latency = option.compute_mean("mean_latency_s")
        return [
            str(option.rank),
            option.name,
            format_percent(on_time_size, summary.offered_bytes),
            *(
                format_mean(option.compute_mean(f"{name}_count"))
                for name in ("late", "undelivered")
            ),
            f"{option.dropped_count:,}",
            f"{option.at_risk_count:,}",
            format_seconds(latency) if latency else NO_VALUE,
            format_difference(option.cost_difference),
            _format_higher_cost_count(option),
            _describe_rank(summary, option),
        ]

    sample_count = len(summary.options[0].samples)
    caption = (
        f"Products, of {summary.product_count:,} with {describe_size(summary.offered_bytes)}; "
        f"means over {format_count(sample_count, 'sample')}. At risk: missed in any sample."
    )
    if summary.at_s:
        caption += " The latency omits what was delivered before the options hold."
    if summary.is_random and len(summary.options) > 1:
        caption += (
            " In parentheses: the samples' least and greatest difference in cost, and the chance "
            f"that a further sample costs more, with {summary.confidence:.0%} confidence for all "
            "options together."
        )
    rows = [*map(format_row, summary.options)]
    return TextTable("Options", _OPTION_HEADERS, rows, caption)


def describe_verdict(summary: WhatIfSummary) -> str:
    first, *others = summary.options
    sample_count = len(first.samples)
    names = [option.name for option in summary.options if option.rank == 1]
    if others and summary.is_random and sample_count == 1:
        return "One sample cannot rank the options, because chance can explain any difference."
    if len(names) > 1:
        text = f"{join_names(names, _MAX_LISTED_COUNT)} tie for the first rank."
        return text + _describe_undecided(summary)
    on_time_count = sum(not sample.missed_count for sample in first.samples)
    effect = (
        f"every product is on time in {on_time_count:,} of {format_count(sample_count, 'sample')}"
    )
    if not on_time_count:
        effect = (
            f"it misses {format_mean(first.compute_mean('missed_count'))} of "
            f"{format_count(summary.product_count, 'product')} on average"
        )
    if not others:
        return f"{first.name}: {effect}."
    is_by_latency = others[0].decided_by == "latency"
    text = f"{first.name} is best{', by its latency' * is_by_latency}: {effect}."
    return text + _describe_undecided(summary)


def format_summary(summary: WhatIfSummary) -> str:
    return (
        f"{tabulate_options(summary).format_text()}\n{escape_controls(describe_verdict(summary))}"
    )
