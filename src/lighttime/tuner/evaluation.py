"""Replays of one protocol candidate with different lifetimes and storage budgets."""

import time
from dataclasses import dataclass

from lighttime.solvers.derived import apply_limits
from lighttime.tuner.outcome import Outcome
from lighttime.tuner.runner import TrialRunner
from lighttime.tuner.samples import Sample
from lighttime.tuner.space import Candidate, SearchSpace
from lighttime.tuner.sufficiency import Outcomes
from lighttime.tuner.worker import Trial


@dataclass(frozen=True)
class Evaluator:
    """Limits are in the order of `list_limit_keys`. Trials are aborted at `deadline`."""

    space: SearchSpace
    runner: TrialRunner
    candidate: Candidate
    deadline: float
    has_timeout: bool = False  # whether `runner.timeout` applies to each trial

    def has_expired(self) -> bool:
        return time.monotonic() >= min(self.deadline, self.runner.deadline)

    def run_probes(
        self, label: str, probes: list[tuple[list[int], Sample]]
    ) -> list[Outcome | None]:
        plan, settings = self.space.plan, self.space.derive_protocol(self.candidate).settings
        trials = [Trial(apply_limits(plan, settings, limits), sample) for limits, sample in probes]
        is_typical = not any(sample.window for _, sample in probes)
        return self.runner.run_trials(
            label, trials, self.deadline, has_timeout=self.has_timeout, is_typical=is_typical
        )

    def run_samples(self, label: str, limits: list[int], samples: list[Sample]) -> Outcomes:
        """Return the outcomes of the replays that finished."""
        outcomes = self.run_probes(label, [(limits, sample) for sample in samples])
        return {sample: item for sample, item in zip(samples, outcomes, strict=True) if item}
