"""The entry point for one batch of replays. A search with several rounds uses `open_runner`."""

from collections.abc import Iterable, Sequence
from concurrent.futures import Executor
from pathlib import Path

from lighttime.replay.runner import Hosts, Observer, open_runner
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.simulation import TrialResult
from lighttime.scenario.changes import Change
from lighttime.scenario.model import Scenario


def replay_changes(
    base: Scenario,
    changes: Sequence[Sequence[Change]],
    seeds: Iterable[int],
    *,
    records_deliveries: bool = False,
    directory: Path | None = None,
    observer: Observer | None = None,
    job_count: int | None = None,
    hosts: Hosts | None = None,
    executor: Executor | None = None,
) -> list[list[TrialResult]]:
    """Return `results[i][j]`: `base` with all of `changes[i]`, as `run --seed seeds[j]` replays it.

    The existing `directory` caches the results. A result has either an `outcome` or an `error`.
    """
    samples = [Sample(seed, is_recorded=True) for seed in seeds]
    model, observer = SampleModel(base), observer or Observer()
    with open_runner(model, directory, observer, job_count, hosts, executor) as runner:
        return runner.replay_changes(
            "Replaying", changes, samples, records_deliveries=records_deliveries
        )
