"""What replays show that the budget has ended before the end of the plan."""

from lighttime.plan.model import Plan
from lighttime.plan.units import describe_duration, format_count
from lighttime.replay.simulation import TrialResult, compute_progress


def is_partial_cure(before: TrialResult, after: TrialResult) -> bool:
    """Return whether `after` has missed nothing, and has passed the first miss of `before`."""
    if not (before.prefix and after.prefix and before.prefix.missed_count):
        return False
    return not after.prefix.missed_count and after.prefix.end >= before.prefix.first_miss_time


def describe_partial_replays(plan: Plan, subject: str, results: list[TrialResult]) -> str:
    """Return "" unless one of `results` ended early, after some submissions were due."""
    prefixes = [item.prefix for item in results if item.prefix and item.prefix.due_count]
    if not prefixes:
        return ""
    end = min(item.end for item in prefixes)
    failed = [item for item in prefixes if item.missed_count]
    text = (
        f"With {subject}, {format_count(len(prefixes), 'replay')} covered at least the first "
        f"{describe_duration(end)} of {describe_duration(plan.end)}. "
    )
    if failed:
        return text + (
            f"NOT on time: {len(failed)} of them missed up to "
            f"{format_count(max(item.missed_count for item in failed), 'submission')}, the first "
            f"by {describe_duration(min(item.first_miss_time for item in failed))}."
        )
    due_count = min(item.due_count for item in prefixes)
    return text + (
        f"Each delivered on time all that was due in its part, at least "
        f"{format_count(due_count, 'submission')}. This says nothing about the rest of the plan."
    )


def estimate_replay_seconds(plan: Plan, results: list[TrialResult]) -> float:
    """Return the longest wall time that a whole replay would take for one of `results`, or 0."""
    partial_results = (item for item in results if item.prefix and item.plan_time)
    return max(
        (item.seconds / compute_progress(plan, item.plan_time) for item in partial_results),
        default=0,
    )
