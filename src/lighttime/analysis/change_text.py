"""A change in one line of text."""

from typing import Final

from lighttime.analysis.formatting import format_time, join_names
from lighttime.plan.model import Plan
from lighttime.plan.units import format_count
from lighttime.scenario.change_types import Change
from lighttime.scenario.schema import CancellationTable, FaultTable

_MAX_LISTED_COUNT: Final = 6


def describe_change(plan: Plan, change: Change) -> str:
    def describe_period(table: CancellationTable | FaultTable) -> str:
        times = {"at": getattr(table, "at", None), "from": table.start, "until": table.end}
        return "".join(
            f" {word} {format_time(plan, time)}" for word, time in times.items() if time is not None
        )

    parts = [f"cancel {item.link}{describe_period(item)}" for item in change.cancellations]
    if contacts := change.new_contacts:
        hops = join_names(plan.format_hop(item.source, item.destination) for item in contacts)
        parts.append(f"add {format_count(len(contacts), 'contact')} on {hops}")
    parts += [
        f"{item.kind} fault of {item.link or item.node}{describe_period(item)}"
        for item in change.faults
    ]
    for rule in change.products:
        subject = " of ".join(filter(None, [rule.name, rule.flow]))
        parts.append(f"drop {subject}" if rule.drop else f"send {subject} as {rule.priority}")
    parts += [f"set {assignment}" for assignment in change.assignments]
    if len(parts) > _MAX_LISTED_COUNT:
        parts[_MAX_LISTED_COUNT:] = [f"{len(parts) - _MAX_LISTED_COUNT:,} more"]
    return "; ".join(parts) or "no change"
