"""Minimizes the undelivered bytes when no searched settings deliver them all.

The search assumes that longer lifetimes never deliver less, and keeps the bundle size. Under
overload, neither holds, and the starting settings can be better than its winner.
"""

from collections.abc import Iterator
from typing import Final

from msgspec import structs

from lighttime.plan.model import Plan
from lighttime.plan.settings import FlowSettings
from lighttime.solvers.derived import Derivation
from lighttime.solvers.derived_hops import round_up_significant
from lighttime.tuner.runner import TrialRunner
from lighttime.tuner.samples import Sample
from lighttime.tuner.worker import Trial

MAX_SHORTFALL_RATIO: Final = 0.97  # of the undelivered bytes after and before an accepted change
BUNDLE_SIZE_DIVISORS: Final = (5, 25)
MIN_SEGMENTS_PER_BUNDLE: Final = 4
MAX_CHANGE_COUNT: Final = 6
_REASON: Final = "Left fewer bytes undelivered than the searched value."


def minimize_shortfall(
    runner: TrialRunner, plan: Plan, origins: list[Derivation], samples: list[Sample]
) -> Derivation:
    """Change each of `origins` greedily. Return `origins[0]` unless another result delivers more.

    `plan` has the lifetimes of the starting settings.
    """

    def select_best(options: list[Derivation]) -> Derivation:
        trials = [Trial(option.settings, sample) for option in options for sample in samples]
        outcomes = iter(runner.run_trials("Reducing the shortfall", trials, is_typical=False))
        shortfalls = {}
        for index in range(len(options)):
            finished = [outcome for _ in samples if (outcome := next(outcomes))]
            if len(finished) == len(samples):
                shortfalls[index] = sum(item.undelivered_bytes for item in finished)
        index = min(shortfalls, key=shortfalls.__getitem__, default=0)
        is_better = index and shortfalls[index] < MAX_SHORTFALL_RATIO * shortfalls.get(0, 0)
        return options[index if is_better else 0]

    results = []
    for current in origins:
        for _ in range(MAX_CHANGE_COUNT):
            previous, current = current, select_best([current, *_list_changes(plan, current)])
            if current is previous:
                break
        results.append(current)
    return select_best(results)


def _list_changes(plan: Plan, origin: Derivation) -> Iterator[Derivation]:
    """Yield `origin` with one starting lifetime restored, or with smaller bundles and blocks."""
    settings = origin.settings
    for flow in plan.flows:
        if (settings.flows.get(flow.name, FlowSettings()).lifetime or 0) > flow.lifetime:
            flows = settings.flows | {flow.name: FlowSettings(flow.lifetime)}
            reasons = origin.reasons | {f"flows.{flow.name}.lifetime": _REASON}
            yield Derivation(structs.replace(settings, flows=flows), reasons)
    bundle_size = min(settings.max_bundle_size, max(flow.size for flow in plan.flows))
    for divisor in BUNDLE_SIZE_DIVISORS:
        size = round_up_significant(bundle_size / divisor)
        if size < MIN_SEGMENTS_PER_BUNDLE * settings.ltp.segment_size:
            return
        hops = {
            name: structs.replace(
                hop,
                block_size=hop.block_size and min(hop.block_size, size),
                # The same number of bytes may be unacknowledged.
                max_sessions=hop.max_sessions
                and hop.max_sessions * max(bundle_size, hop.block_size or 0) // size,
            )
            for name, hop in settings.hops.items()
        }
        ltp = structs.replace(settings.ltp, block_size=min(size, settings.ltp.block_size or size))
        keys = ["max_bundle_size", "ltp.block_size"]
        keys += [f"hops.{name}.block_size" for name, hop in hops.items() if hop.block_size == size]
        keys += [f"hops.{name}.max_sessions" for name in hops]
        yield Derivation(
            structs.replace(settings, max_bundle_size=size, ltp=ltp, hops=hops),
            origin.reasons | dict.fromkeys(keys, _REASON),
        )
