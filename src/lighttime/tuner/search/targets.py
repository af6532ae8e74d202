"""The models of other DTN software."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Final, Literal

from lighttime.plan.model import ContactTable, Plan
from lighttime.plan.settings import Settings
from lighttime.scenario.changes import Change, change_settings
from lighttime.scenario.model import Scenario
from lighttime.solvers.derived_hops import MIN_SESSIONS, round_up_significant
from lighttime.tuner.export.bundles import build_bundle_mix
from lighttime.tuner.export.link_timing import model_hdtn_links, model_ion_links
from lighttime.tuner.export.model import compute_window_size
from lighttime.tuner.search.keys import format_assignments
from lighttime.tuner.search.proposals import HopClasses

Target = Literal["lighttime", "ion", "hdtn"]


@dataclass(frozen=True)
class TargetModel:
    assignments: tuple[str, ...]
    hop_scales: dict[str, float]  # of derived values, by field
    derive_sessions: Callable[[HopClasses, Settings], Change]
    model_links: Callable[[Plan, Settings, ContactTable], ContactTable]
    has_priorities: bool

    @property
    def fixed_keys(self) -> list[str]:
        """The keys that the search must not change."""
        keys = [assignment.partition("=")[0] for assignment in self.assignments]
        return [*keys, "ltp.block_size", "ltp.max_sessions"]


def _derive_block_sessions(hops: HopClasses, _: Settings) -> Change:
    return hops.derive_change("max_sessions")


def _derive_bundle_sessions(hops: HopClasses, settings: Settings) -> Change:
    plan, values = hops.plan, dict[str, int]()
    bundles = build_bundle_mix(plan, settings)
    for group in hops.groups:
        size = max(compute_window_size(plan, settings, hop, bundles) for hop in group)
        count = round_up_significant(MIN_SESSIONS + bundles.count_max_bundles(size))
        values |= {hop.name: count for hop in group}
    reason = "The most bundles that can be unacknowledged, if the smallest ones come together"
    return Change(reason, format_assignments(plan, "hops", "max_sessions", values))


# Both programs run without custody: they release a copy when its LTP session completes.
_NO_CUSTODY: Final = (
    "custody_signal_delay=0 s",
    "custody.partial_blocks=false",
    "custody.selective_resend=false",
)
TARGET_MODELS: Final[dict[Target, TargetModel]] = {
    "ion": TargetModel(
        (
            "routing.algorithm=sabr",
            "timers.policy=plan",
            "ltp.checkpoint_interval=0",
            "ltp.aggregation_time=1 s",  # the minimum; bundles of every priority wait this long
            *_NO_CUSTODY,
        ),
        {"block_size": 1 / 8, "max_retries": 1},  # ION fills a block at the link's rate
        _derive_block_sessions,
        model_ion_links,
        has_priorities=True,
    ),
    "hdtn": TargetModel(
        (
            "routing.algorithm=cgr",
            "routing.orders_by_expiry=true",
            "timers.policy=fixed",
            "ltp.block_size=1 B",
            "ltp.aggregation_time=0 s",
            *_NO_CUSTODY,
        ),
        # HDTN never resends on a custody timer, so that one must not expire.
        {"round_trip": 1, "custody_timeout": 4, "max_retries": 1},
        _derive_bundle_sessions,
        model_hdtn_links,
        has_priorities=False,
    ),
}


def apply_link_timing(scenario: Scenario, settings: Settings, target: Target) -> Scenario:
    """Return `scenario` with the contacts that `target` can use under `settings`."""
    if target not in TARGET_MODELS:
        return scenario
    plan, model_links = scenario.plan, TARGET_MODELS[target].model_links
    return replace(
        scenario,
        plan=replace(plan, contacts=model_links(plan, settings, plan.contacts)),
        actual=scenario.actual and model_links(plan, settings, scenario.actual),
    )


def list_target_changes(plan: Plan, settings: Settings, target: Target) -> list[Change]:
    """Return the changes after which the program `target` can run `settings`."""
    model = TARGET_MODELS[target]
    assignments = list(model.assignments)
    for assignment in model.assignments:
        key, _, value = assignment.removeprefix("ltp.").partition("=")
        if any(getattr(hop, key, None) is not None for hop in settings.hops.values()):
            assignments.append(f"hops.*.{key}={value}")
    changes = [Change(f"The closest model of {target.upper()}", tuple(assignments))]
    hops = HopClasses(plan, change_settings(settings, changes))
    changes += [hops.derive_change(*item) for item in model.hop_scales.items()]
    settings = change_settings(settings, changes)
    return [*changes, model.derive_sessions(HopClasses(plan, settings), settings)]
