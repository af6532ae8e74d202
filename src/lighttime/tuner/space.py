"""The protocol parameters that the search varies, for each target software."""

from collections.abc import Mapping, Sequence
from dataclasses import fields
from typing import Any, Final, Literal, NamedTuple

from msgspec import structs

from lighttime.plan.constants import SECOND
from lighttime.plan.fragments import compute_charge
from lighttime.plan.model import Plan
from lighttime.plan.settings import RoutingSettings, Settings, TimerSettings
from lighttime.solvers.derived import (
    Derivation,
    add_hop_settings,
    apply_limits,
    derive_global_settings,
)
from lighttime.solvers.derived_hops import HopScales, round_up_significant
from lighttime.solvers.derived_profiles import build_hop_profiles

Target = Literal["lighttime", "ion", "hdtn"]
Candidate = Mapping[str, Any]  # a value for each parameter name
ALGORITHM: Final = "routing.algorithm"


class Parameter(NamedTuple):
    default: Any
    values: tuple[Any, ...]  # ascending, if numeric


def _create_duration_parameter(default: int, *seconds: int) -> Parameter:
    return Parameter(default, tuple(sorted({default, *(value * SECOND for value in seconds)})))


class SearchSpace:
    """Hops of one class share scale factors, so the dimension is independent of the plan's size.

    A parameter is named by its dotted settings key, or by "HOP_CLASS.FIELD" of `HopScales`.
    """

    def __init__(self, plan: Plan, base: Settings, target: Target) -> None:
        self.plan = plan
        self.target = target
        self.profiles = build_hop_profiles(plan)
        self._globals = derive_global_settings(base)
        # No lifetime beyond the plan's end, and no budget far beyond all traffic, can matter.
        total_charge = sum(
            (flow.count_submissions(plan.end) + 1) * compute_charge(flow.size, base.max_bundle_size)
            for flow in plan.flows
        )
        max_storage = round_up_significant(4 * total_charge)
        self.max_limits = [plan.end] * len(plan.flows)
        self.max_limits += [min(node.storage_bytes, max_storage) for node in plan.nodes]

        defaults = self._globals.settings
        algorithms = {
            "lighttime": ("balanced", "sabr", "cgr"),
            "ion": ("sabr",),
            "hdtn": ("cgr",),
        }[target]
        self.parameters = {
            ALGORITHM: Parameter(algorithms[0], algorithms),
            "custody_signal_delay": _create_duration_parameter(
                defaults.custody_signal_delay, 5, 15, 60, 300, 900
            ),
            "timers.margin": _create_duration_parameter(defaults.timers.margin, 1, 5, 15),
        }
        scales: dict[str, tuple[float, ...]] = {
            "max_retries": (0.3, 0.5, 1, 2, 4),
            "max_sessions": (0.03, 0.04, 0.055, 0.08, 0.15, 0.3, 1, 3, 10),
        }
        if target != "hdtn":
            scales["block_size"] = (0.0625, 0.125, 0.25, 0.5, 1, 2, 4)
            self.parameters["ltp.aggregation_time"] = _create_duration_parameter(
                defaults.ltp.aggregation_time, 5, 15, 60, 120
            )
        if target != "ion":
            scales["checkpoints_per_block"] = (1, 2, 4)
        if target != "lighttime":
            scales |= {"round_trip": (1, 1.25, 2, 4), "custody_timeout": (0.25, 0.5, 1, 2, 4)}
        self._hop_classes = sorted({hop.hop_class for hop in self.profiles})
        for hop_class in self._hop_classes:
            for name, values in scales.items():
                self.parameters[f"{hop_class}.{name}"] = Parameter(1, values)

    def list_initial_candidates(self) -> list[Candidate]:
        """Return the plan-only derivation with each routing algorithm."""
        defaults = {name: parameter.default for name, parameter in self.parameters.items()}
        return [defaults | {ALGORITHM: name} for name in self.parameters[ALGORITHM].values]

    def widen_windows(self, candidate: Candidate) -> Candidate:
        """Return `candidate` with each reduced session limit about doubled."""
        widened = dict(candidate)
        for hop_class in self._hop_classes:
            name = f"{hop_class}.max_sessions"
            default, values = self.parameters[name]
            if candidate[name] < default:
                widened[name] = min(default, values[values.index(candidate[name]) + 2])
        return widened

    def derive_protocol(self, candidate: Candidate) -> Derivation:
        """Return all settings except lifetimes and storage budgets."""
        defaults = self._globals.settings
        is_native = self.target == "lighttime"
        settings = structs.replace(
            defaults,
            custody_signal_delay=candidate["custody_signal_delay"],
            routing=RoutingSettings(algorithm=candidate[ALGORITHM]),
            timers=TimerSettings(
                policy="plan" if is_native else "fixed", margin=candidate["timers.margin"]
            ),
            ltp=structs.replace(
                defaults.ltp,
                aggregation_time=candidate.get("ltp.aggregation_time", 0),
                block_size=1 if self.target == "hdtn" else None,
            ),
        )
        reasons = dict(self._globals.reasons)
        for name in reasons.keys() & candidate.keys():
            if candidate[name] != self.parameters[name].default:
                reasons[name] = "Had a lower cost than the default in the search."
        if not is_native:
            reason = f"The closest model of {self.target.upper()}."
            reasons |= dict.fromkeys((ALGORITHM, "timers.policy"), reason)
        if self.target == "hdtn":
            reason = "HDTN sends each bundle as its own block."
            reasons |= dict.fromkeys(("ltp.block_size", "ltp.aggregation_time"), reason)
        scales = {
            hop_class: HopScales(
                *(candidate.get(f"{hop_class}.{scale.name}", 1) for scale in fields(HopScales))
            )
            for hop_class in self._hop_classes
        }
        derivation = Derivation(settings, reasons)
        derivation = add_hop_settings(self.plan, derivation, self.profiles, scales)
        return derivation if is_native else self._share_custody_timers(derivation)

    def build_settings(self, candidate: Candidate, limits: Sequence[int] = ()) -> Settings:
        """`limits` follow `list_limit_keys`; those missing at its end are maximal."""
        settings = self.derive_protocol(candidate).settings
        return apply_limits(self.plan, settings, [*limits, *self.max_limits[len(limits) :]])

    def _share_custody_timers(self, derivation: Derivation) -> Derivation:
        """Give all hops of a node its longest custody timeout: ION and HDTN have one per node."""
        hops, reasons = dict(derivation.settings.hops), dict(derivation.reasons)
        ascending = sorted(self.profiles, key=lambda hop: hops[hop.name].custody_timeout or 0)
        slowest_hops = {hop.source: hop.name for hop in ascending}
        for hop in self.profiles:
            if (slowest := slowest_hops[hop.source]) != hop.name:
                timeout = hops[slowest].custody_timeout
                hops[hop.name] = structs.replace(hops[hop.name], custody_timeout=timeout)
                reasons[f"hops.{hop.name}.custody_timeout"] = (
                    f"{self.target.upper()} has one custody timer per node; {slowest} sets it."
                )
        return Derivation(structs.replace(derivation.settings, hops=hops), reasons)
