"""The settings that model other DTN software."""

from dataclasses import dataclass, field
from typing import Final, Literal

from lighttime.plan.constants import UNLIMITED
from lighttime.plan.model import Plan
from lighttime.plan.settings import Settings
from lighttime.scenario.changes import Change, change_settings
from lighttime.scenario.resolve import resolve_plan
from lighttime.solvers.derived import compute_max_storage
from lighttime.tuner.search.keys import format_assignments
from lighttime.tuner.search.proposals import HopClasses

Target = Literal["lighttime", "ion", "hdtn"]


@dataclass(frozen=True)
class TargetModel:
    assignments: tuple[str, ...] = ()  # which the search must not change
    hop_scales: dict[str, float] = field(default_factory=dict)  # of derived values, by field
    rate_share: float = 1  # of each contact's rate, that the software can use

    @property
    def fixed_keys(self) -> list[str]:
        return [assignment.partition("=")[0] for assignment in self.assignments]


# Both programs run without custody: they release a copy when its LTP session completes.
_NO_CUSTODY: Final = (
    "custody_signal_delay=0 s",
    "custody.partial_blocks=false",
    "custody.selective_resend=false",
)
TARGET_MODELS: Final[dict[Target, TargetModel]] = {
    "lighttime": TargetModel(),
    "ion": TargetModel(
        ("routing.algorithm=sabr", "timers.policy=plan", "ltp.checkpoint_interval=0", *_NO_CUSTODY),
        {"block_size": 1, "max_retries": 1, "max_sessions": 1},
        0.95,  # ION adds 6.25% to a bundle's volume, and the emulated headers about 1%
    ),
    "hdtn": TargetModel(
        (
            "routing.algorithm=cgr",
            "timers.policy=fixed",
            "ltp.block_size=1 B",
            "ltp.aggregation_time=0 s",
            *_NO_CUSTODY,
        ),
        # HDTN never resends on a custody timer, so that one must not expire.
        {"round_trip": 1, "custody_timeout": 4, "max_retries": 1, "max_sessions": 1},
    ),
}


def list_target_changes(plan: Plan, settings: Settings, target: Target) -> list[Change]:
    """Return the changes after which `target` can run `settings`."""
    model = TARGET_MODELS[target]
    if not model.assignments:
        return []
    assignments = list(model.assignments)
    for assignment in model.assignments:
        key, _, value = assignment.removeprefix("ltp.").partition("=")
        if any(getattr(hop, key, None) is not None for hop in settings.hops.values()):
            assignments.append(f"hops.*.{key}={value}")
    changes = [Change(f"The closest model of {target.upper()}", tuple(assignments))]
    hops = HopClasses(plan, change_settings(settings, changes))
    changes += [hops.derive_change(*item) for item in model.hop_scales.items()]
    nodes = resolve_plan(plan, settings).nodes
    budgets = dict.fromkeys(
        (node.name for node in nodes if node.storage_bytes >= UNLIMITED),
        compute_max_storage(plan, settings.max_bundle_size),
    )
    reason = f"{target.upper()} needs a finite store; this one holds all traffic"
    return [*changes, Change(reason, format_assignments(plan, "nodes", "storage", budgets))]
