"""The timings and orders that a program can have instead of those of its trials."""

from dataclasses import dataclass, replace
from typing import Final

from lighttime.plan.units import describe_duration
from lighttime.scenario.changes import Change, change_settings
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import resolve_plan
from lighttime.tuner.export.submission_order import MAX_SENDER_DELAY, list_reordered_plans

_NO_WAITS_CONDITION: Final = (
    "the program's waits are short. That can change a route, the order in a queue, or what an "
    "outage hits."
)
_PIPELINE_CONDITION: Final = "bundles leave in order of arrival, as those in the pipeline do."
_REORDERED_CONDITION: Final = (
    "the simultaneous submissions of several flows are queued in another order. Their senders run "
    f"in parallel. Submit the urgent ones more than {describe_duration(MAX_SENDER_DELAY)} before "
    "the others, or first in one flow with them."
)


@dataclass(frozen=True)
class Variant:
    scenario: Scenario
    condition: str  # completes "... misses a submission if"
    has_waits: bool = True


def list_variants(scenario: Scenario) -> list[Variant]:
    """Return `scenario` in each other order of its queues, and without the program's waits.

    HDTN's store is in order of expiry, as in the trials, but its pipeline in that of arrival.
    """
    change = Change("", ("routing.orders_by_expiry=false",))
    unsorted = replace(scenario, settings=change_settings(scenario.settings, [change]))
    pipelines = [unsorted] * scenario.settings.routing.orders_by_expiry
    return [
        *(Variant(item, _PIPELINE_CONDITION) for item in pipelines),
        *(
            Variant(replace(unsorted, plan=plan), _REORDERED_CONDITION)
            for plan in list_reordered_plans(resolve_plan(scenario.plan, scenario.settings))
        ),
        *(Variant(item, _NO_WAITS_CONDITION, has_waits=False) for item in (scenario, *pipelines)),
    ]
