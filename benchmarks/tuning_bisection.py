"""Compare a tuning result's limits with bisection by replay of the whole samples it was sized on.

Each limit is bisected alone. By "delivery", a value suffices if every sample delivers every byte,
and the other limits have their values before margin. By "waste", no limit may also cause more than
`MAX_RESENT_SHARE` of a sample's bytes to be resent, and the others include their margins.

Usage: tuning_bisection.py SCENARIO TUNE_DIRECTORY [--by delivery|waste] [--jobs N] [--hosts FILE]
The replays are added to the directory's trial log, so repeating the command resumes it.
"""

import argparse
import math
from collections.abc import Generator
from pathlib import Path

import msgspec

from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_duration, describe_size
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import resolve_plan
from lighttime.solvers.derived import apply_limits, list_limit_keys
from lighttime.tuner.outcome import Outcome
from lighttime.tuner.output import RESULT_NAME, TRIAL_LOG_NAME
from lighttime.tuner.runner import Observer, open_runner
from lighttime.tuner.samples import Sample, SampleModel
from lighttime.tuner.sizing import Sizing
from lighttime.tuner.space import SearchSpace
from lighttime.tuner.sufficiency import Outcomes, list_resent_bytes, list_undelivered_flows
from lighttime.tuner.worker import Trial

INITIAL_RATIO = 1.15**8  # a factor of 1.15 is then two steps of the final grid
RESOLUTION = 1.08
FIRST_BATCH_SIZES = (3, 10)  # most values fail, and on the samples with the highest demand
MAX_RESENT_SHARE = 0.0025

Request = tuple[list[int], list[Sample]]


class TunedLimits(msgspec.Struct):
    settings: Settings
    sizing: Sizing


def is_sufficient(
    limits: list[int], outcome: Outcome, reference: Outcome, bounds_waste: bool
) -> bool:
    resent_share = max(list_resent_bytes(limits, outcome, reference)) / outcome.offered_bytes
    is_wasteful = bounds_waste and resent_share > MAX_RESENT_SHARE
    return not (is_wasteful or list_undelivered_flows(outcome, reference))


def bisect_limit(
    limits: list[int], index: int, bounds_waste: bool, references: Outcomes, tuned: Outcomes
) -> Generator[Request, Outcomes, int]:
    """Yield the replays to run, and return the smallest sufficient value of `limits[index]`."""
    samples = sorted(tuned, key=lambda sample: -tuned[sample].demands[index])
    low, high = round(limits[index] / INITIAL_RATIO), limits[index]
    while high > RESOLUTION * low:
        middle = math.isqrt(low * high)
        values = [*limits[:index], middle, *limits[index + 1 :]]
        for count in (*FIRST_BATCH_SIZES, len(samples)):
            outcomes = yield values, samples[:count]
            failed = [
                sample
                for sample, outcome in outcomes.items()
                if not is_sufficient(values, outcome, references[sample], bounds_waste)
            ]
            if failed:
                failed.sort(key=lambda sample: outcomes[sample].delivered_bytes)
                samples = list(dict.fromkeys(failed + samples))
                break
        low, high = (middle, high) if failed else (low, middle)
    return high


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("tune_directory", type=Path)
    parser.add_argument("--by", choices=("delivery", "waste"), default="delivery")
    parser.add_argument("--jobs", type=int)
    parser.add_argument("--hosts", type=Path)
    arguments = parser.parse_args()
    scenario = load_scenario(arguments.scenario)
    plan, directory = scenario.plan, arguments.tune_directory
    result = msgspec.json.decode((directory / RESULT_NAME).read_bytes(), type=TunedLimits)
    limits, samples = result.sizing.limits, result.sizing.samples
    if not samples or any(sample.run_index is not None for sample in samples):
        raise SystemExit("the limits must be sized on samples of the declared error model alone")
    if bounds_waste := arguments.by == "waste":
        resolved = resolve_plan(plan, result.settings)
        limits = [flow.lifetime for flow in resolved.flows]
        limits += [node.storage_bytes for node in resolved.nodes]
    model = SampleModel(plan, plan.contacts, scenario.error_model)
    log_path = directory / TRIAL_LOG_NAME
    with open_runner(model, log_path, Observer(), arguments.jobs, arguments.hosts) as runner:

        def run_requests(requests: list[Request]) -> list[Outcomes]:
            trials = [
                Trial(apply_limits(plan, result.settings, values), sample)
                for values, batch in requests
                for sample in batch
            ]
            outcomes = runner.run_trials("", trials)
            if not all(outcomes):
                raise SystemExit("a replay failed")
            iterator = filter(None, outcomes)
            return [{sample: next(iterator) for sample in batch} for _, batch in requests]

        max_limits = SearchSpace(plan, result.settings, "lighttime").max_limits
        references, tuned = run_requests([(max_limits, samples), (limits, samples)])
        for name, outcomes in (("Maximal", references), ("Tuned", tuned)):
            waste = sum(outcome.wasted_airtime for outcome in outcomes.values()) / len(samples)
            count = sum(outcome.is_complete for outcome in outcomes.values())
            print(
                f"{name} limits: {count} of {len(samples)} samples delivered, "
                f"mean wasted airtime {describe_duration(waste)}"
            )
        print(f"Smallest by {arguments.by}:", flush=True)
        searches = [
            bisect_limit(limits, index, bounds_waste, references, tuned)
            for index in range(len(limits))
        ]
        requests = dict(enumerate(map(next, searches)))
        while requests:
            batches = run_requests(list(requests.values()))
            for index, outcomes in zip(list(requests), batches, strict=True):
                try:
                    requests[index] = searches[index].send(outcomes)
                except StopIteration as stop:
                    del requests[index]
                    describe = describe_duration if index < len(plan.flows) else describe_size
                    print(
                        f"  {list_limit_keys(plan)[index]}: {describe(stop.value)}; tuned "
                        f"{describe(limits[index])}, {limits[index] / stop.value - 1:+.0%}",
                        flush=True,
                    )


if __name__ == "__main__":
    main()
