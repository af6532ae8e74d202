"""Finds corrections in few replays on node processes, which stop at their first misses."""

from collections.abc import Iterator
from typing import Final, NamedTuple

from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_duration, format_count
from lighttime.replay.outcome import FirstMisses
from lighttime.replay.runner import TrialRunner
from lighttime.replay.worker import Trial
from lighttime.scenario.changes import change_settings
from lighttime.tuner.search.combinations import Combination

RESERVED_SHARE: Final = 0.4  # of the remaining time, for a whole replay with all corrections
STORM_AIRTIME_SHARE: Final = 0.05


class ProbeResult(NamedTuple):
    corrections: Combination | None  # with which the scenario itself is on time, if any were found
    start_misses: FirstMisses | None


def list_indicated_groups(misses: FirstMisses) -> Iterator[str]:
    """Yield the `Change.group` of the corrections that can explain `misses`."""
    if misses.refused_count or misses.blocked_count:
        yield "storage"
    if misses.expired_count:
        yield "lifetime"
    if misses.resent_airtime_share > STORM_AIRTIME_SHARE:
        yield from ("policy", "margin")


def describe_first_misses(misses: FirstMisses) -> str:
    causes = {"refused by a full source": misses.refused_count, "expired": misses.expired_count}
    counts = ", ".join(f"{count:,} {cause}" for cause, count in causes.items() if count)
    return (
        f"missed at least {format_count(misses.missed_count, 'submission')} in the first "
        f"{describe_duration(misses.end)} ({counts})"
    )


def probe_corrections(
    runner: TrialRunner, settings: Settings, corrections: Combination
) -> ProbeResult:
    """Replay `settings`, and add the `corrections` that each replay's first misses indicate.

    The replay with all `corrections` is left to the caller.
    """
    reserved_seconds = RESERVED_SHARE * runner.remaining_seconds
    chosen: Combination = ()
    start_misses = None
    groups: set[str] = set()
    while chosen != corrections:
        seconds = runner.remaining_seconds - reserved_seconds
        subject = " and ".join(change.group for change in chosen)
        subject = f"the start with corrected {subject}" if chosen else "the start"
        trial = Trial(change_settings(settings, chosen), runner.model.own_sample)
        result = runner.probe_trial(
            f"Replaying {subject}", trial, seconds if seconds >= reserved_seconds else 0
        )
        if result.outcome and result.outcome.is_on_time:
            return ProbeResult(chosen, start_misses)
        if not (misses := result.first_misses):
            break
        runner.observer.show_message(f"It {describe_first_misses(misses)}.")
        start_misses = start_misses or misses
        groups.update(list_indicated_groups(misses))
        previous, chosen = chosen, tuple(item for item in corrections if item.group in groups)
        if chosen == previous:
            break
    return ProbeResult(None, start_misses)
