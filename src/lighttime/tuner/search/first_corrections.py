"""Finds corrections in few replays, which stop at their first misses."""

from collections.abc import Iterator
from dataclasses import replace
from typing import Final, NamedTuple

from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_duration, format_count
from lighttime.replay.outcome import FirstMisses
from lighttime.replay.runner import TrialRunner
from lighttime.replay.simulation import TrialResult
from lighttime.replay.worker import Trial
from lighttime.scenario.changes import change_settings
from lighttime.tuner.search.combinations import Combination
from lighttime.tuner.trials.processes import ProcessDriver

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


def _probe_trial(
    runner: TrialRunner, driver: ProcessDriver, label: str, trial: Trial, seconds: float
) -> TrialResult:
    """Reuse a logged result, unless it is a timeout and `seconds` is at least twice as long."""
    result = runner.get_result(trial)
    is_stopped = result.first_misses or (result.plan_time and not result.cpu_seconds)
    is_known = result.outcome or result.error or (is_stopped and driver.stops_at_miss)
    if not is_known and seconds > 2 * result.seconds:
        runner.run_on_driver(label, trial, driver, seconds)
        result = runner.get_result(trial)
    if result.outcome and not result.cpu_seconds:  # shards are little faster than node processes
        runner.min_trial_seconds = result.seconds / 2
    return result


def probe_corrections(
    runner: TrialRunner, driver: ProcessDriver, settings: Settings, corrections: Combination
) -> ProbeResult:
    """Replay `settings`, and add the `corrections` that each replay's first misses indicate.

    If none of those replays is on time, replay the whole plan with all `corrections`.
    """
    reserved_seconds = RESERVED_SHARE * runner.remaining_seconds
    stopping_driver = replace(driver, stops_at_miss=True)
    chosen: Combination = ()
    start_misses = None
    groups: set[str] = set()
    while not chosen or chosen != corrections:
        seconds = runner.remaining_seconds - reserved_seconds
        seconds = seconds if corrections and seconds >= reserved_seconds else 0
        names = " and ".join(change.group for change in chosen)
        subject = f"the start with corrected {names}" if chosen else "the start"
        trial = Trial(change_settings(settings, chosen), runner.model.own_sample)
        result = _probe_trial(runner, stopping_driver, f"Replaying {subject}", trial, seconds)
        if result.outcome and result.outcome.is_on_time:
            return ProbeResult(chosen, start_misses)
        if not (misses := result.first_misses):
            break
        runner.observer.show_message(f"{subject.capitalize()} {describe_first_misses(misses)}.")
        start_misses = start_misses or misses
        groups.update(list_indicated_groups(misses))
        previous, chosen = chosen, tuple(item for item in corrections if item.group in groups)
        if chosen == previous:
            break
    label = f"Replaying the start{' with all corrections' * bool(corrections)}"
    trial = Trial(change_settings(settings, corrections), runner.model.own_sample)
    _probe_trial(runner, driver, label, trial, runner.remaining_seconds)
    return ProbeResult(None, start_misses)
