"""Attributes a run's missed submissions to the causes whose removal recovers them.

Candidates are undone cumulatively, a stage at a time. A stage that recovers anything is bisected
down to single locations, and each of those is then tested without the others. When the budget ends,
every result so far still has its replays (journal/shown-causes.md). The search is sequential, and
idle workers run the replays that it will probably need (journal/replay-service.md).
"""

import contextlib
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field, replace
from functools import lru_cache, partial
from itertools import chain, filterfalse, islice, pairwise
from typing import Final

import numpy as np

from lighttime.analysis.explain.candidates import Candidates, Mode, Stage
from lighttime.analysis.explain.counterfactuals import (
    STORAGE_FAILURES,
    Undo,
    Undos,
    build_run_model,
    group_locations,
)
from lighttime.analysis.explain.diagnosis import FailureClassifier
from lighttime.analysis.explain.failure import Failure
from lighttime.analysis.explain.predictions import (
    choose_split,
    interleave_iterables,
    list_halves,
    predict_bisection,
    predict_narrowing,
    predict_reductions,
    predict_stages,
)
from lighttime.analysis.explain.replays import MissedTotals, Replayer, ReplayError, ReplayResult
from lighttime.analysis.explain.undelivered import find_missed, select_submissions
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.run_replays import (
    SavedConclusion,
    compute_min_replay_seconds,
    create_trial_directory,
)
from lighttime.analysis.tables import BoolArray, Table
from lighttime.plan.errors import InputError
from lighttime.plan.model import IntArray
from lighttime.replay.runner import InlineExecutor, Observer, open_runner
from lighttime.solvers.capacity import CapacityBound

DEFAULT_REPLAY_SECONDS: Final = 60
_CONCLUSION_NAME: Final = "causes.json"
_MAX_INLINE_SECONDS: Final = 0.02  # of `compute_min_replay_seconds`; starting workers takes 1 s
_MIN_EARLY_BOUND_SECONDS: Final = 1  # likewise; such a replay takes longer than the bound
_MAX_SUBMISSION_COUNT: Final = 5_000_000  # each takes about 100 B during a replay
_MIN_REPLAY_COUNT: Final = 32  # a run is slow if the budget cannot have room for that many
_MAX_CHOICE_COUNT: Final = 3
_MAX_NARROWING_FAILURE_COUNT: Final = 12  # per cause
_NOT_REPRODUCED: Final = (
    "a replay misses other bundles than the run, as it can after clients' traffic, an unscripted "
    "restart or a change of version"
)
# The bound ignores headers and repairs. Routing is tested before capacity unless the bound, less
# this share, explains the remaining misses.
_OVERHEAD_SHARE: Final = 0.05

_StageLister = Callable[[Candidates], Stage]
_EARLY_STAGES: Final[tuple[_StageLister, ...]] = (
    Candidates.list_storm_timers,
    Candidates.list_full_receivers,
    Candidates.list_faults,
    partial(Candidates.list_plan_changes, failure=Failure.OUTDATED_PLAN),
    partial(Candidates.list_plan_changes, failure=Failure.PLAN_UPDATE),
    Candidates.list_full_sources,
    Candidates.list_changed_settings,
)


@dataclass(frozen=True)
class Attribution:
    """A replay with `context` and `undos` gains `submissions` over one with only `context`."""

    undos: Undos
    context: Undos
    submissions: IntArray  # indexes, counted through `find_missed`
    size: int
    solo_size: int | None = None  # the gain without `context`, if it was measured and is less
    # Those of `submissions` in whose place that replay delivers others of equal priority.
    substituted: IntArray = field(default_factory=lambda: np.empty(0, np.int64))
    # Of those two replays. Their difference exceeds `size` if another cause has the same gain.
    totals: tuple[MissedTotals, ...] = ()

    @property
    def location_count(self) -> int:
        return len({undo.location for undo in self.undos})


@dataclass(frozen=True)
class ReplayCauses:
    attributions: list[Attribution] = field(default_factory=list)
    limitation: str = ""  # why the search was skipped or cut short
    bound: CapacityBound | None = None  # with unlimited storage and no faults, if it was needed
    is_reproduced: bool = False  # a replay without changes missed the same submissions as the run
    seconds: float = 0  # of wall time


def _is_overloaded(bound: CapacityBound) -> bool:
    return bound.max_load < 1 and bound.deliverable_bytes < bound.offered_bytes


def _list_late_stages(bound: CapacityBound) -> list[_StageLister]:
    list_capacity_limits = partial(Candidates.list_capacity_limits, bound=bound)
    return [Candidates.list_storage_limits, *[list_capacity_limits] * _is_overloaded(bound)]


@dataclass
class _Series:
    """The replays of one stage, by the number of its `locations` that they undo."""

    context: Undos
    locations: list[Undos]
    results: dict[int, ReplayResult]

    def list_undos(self, start: int, end: int) -> Undos:
        return tuple(chain(*self.locations[start:end]))


@dataclass(frozen=True)
class _Step:
    series: _Series
    start: int
    end: int
    attribution: Attribution


class _Search:
    def __init__(
        self, classifier: FailureClassifier, ranges: Table, is_open: BoolArray, replayer: Replayer
    ) -> None:
        self._classifier, self._ranges, self._replayer = classifier, ranges, replayer
        self._is_open = is_open  # per missed submission: whether any change could recover it
        self._candidates: dict[int, Candidates] = {}  # by the unattributed bytes
        self._series: list[_Series] = []
        self._context: Undos = ()
        self._is_unattributed = is_open
        self._steps: list[_Step] = []
        # For predictions only: the stage under test and the later ones, as far as they are known.
        self._stage = Stage(Mode.REMOVAL, [])
        self._next_stages = deque([*_EARLY_STAGES, Candidates.list_routing_choices])
        self._predicted_stages: dict[object, Stage] = {}
        self._bounds: dict[tuple[frozenset[Undo], bool], CapacityBound] = {}
        self.attributions: list[Attribution] = []
        self.bound: CapacityBound | None = None

    def _select_recovered(
        self, before: ReplayResult, after: ReplayResult, is_open: BoolArray, quotas: IntArray
    ) -> IntArray:
        """Return open submissions that `after` recovers, with at most `quotas` bytes per group."""
        replayer = self._replayer
        changes = after.is_recovered.astype(np.int64) - before.is_recovered
        stream_gains = np.bincount(replayer.streams, changes)[replayer.streams]
        indexes = np.flatnonzero(is_open & after.is_recovered)
        indexes = indexes[np.lexsort((stream_gains[indexes] <= 0, before.is_recovered[indexes]))]
        parts = []
        for group, quota in enumerate(quotas):
            members = indexes[replayer.groups[indexes] == group]
            parts.append(members[replayer.sizes[members].cumsum() <= quota])
        return np.sort(np.concatenate(parts))

    def _attribute_gains(self) -> None:
        """Give each step its net gain, as far as that lasts to the end of its stage."""
        replayer, is_open = self._replayer, self._is_open.copy()
        remaining = replayer.replay_undos(()).missed_sizes
        self._steps = []
        for series in self._series:
            points = sorted(series.results)
            for index, (start, end) in enumerate(pairwise(points), 1):
                before, after = series.results[start], series.results[end]
                later_sizes = [series.results[point].missed_sizes for point in points[index:]]
                quotas = np.minimum(remaining, before.missed_sizes) - np.max(later_sizes, axis=0)
                if not len(indexes := self._select_recovered(before, after, is_open, quotas)):
                    continue
                is_open[indexes] = False
                sizes = replayer.sum_sizes(indexes)
                remaining = remaining - sizes
                context = series.context + series.list_undos(0, start)
                undos = series.list_undos(start, end)
                item = Attribution(undos, context, indexes, int(sizes.sum()))
                self._steps.append(_Step(series, start, end, item))
        self._is_unattributed = is_open
        self.attributions = sorted(
            (step.attribution for step in self._steps), key=lambda item: -item.size
        )

    def _count_open_bytes(self) -> int:
        return int(self._replayer.sizes[self._is_unattributed].sum())

    def _add_series(self, undos: list[Undo]) -> None:
        locations, replay = group_locations(undos), self._replayer.replay_undos
        results = {0: replay(self._context), len(locations): replay([*self._context, *undos])}
        self._series.append(_Series(self._context, locations, results))
        self._context += tuple(undos)
        self._attribute_gains()

    def _measure_gain(self, undos: list[Undo]) -> int:
        """Return the bytes that a series of `undos` would get, less those that it loses."""
        replayer = self._replayer
        before = replayer.replay_undos(self._context)
        try:
            after = replayer.replay_undos([*self._context, *undos])
        except InputError:  # `run` would refuse these settings for this scenario
            return 0
        gains = before.missed_sizes - after.missed_sizes
        indexes = self._select_recovered(before, after, self._is_unattributed, gains)
        return int(replayer.sizes[indexes].sum() + gains.reshape(2, -1)[0].clip(max=0).sum())

    def _test_stage(self, stage: Stage) -> None:
        undos = [undo for undo in stage.undos if undo not in self._context]
        best, best_gain = undos if stage.mode == Mode.REMOVAL else [], 0
        options = {Mode.CHOICE: [[undo] for undo in undos], Mode.DEFAULTS: [undos]}
        try:
            for option in options.get(stage.mode, []):
                if (gain := self._measure_gain(option)) > best_gain:
                    best, best_gain = option, gain
                if best_gain >= self._count_open_bytes():
                    break
        finally:  # the best choice so far stands if the budget ends
            if best:
                self._add_series(best)

    def _get_candidates(self) -> Candidates:
        """Return the candidates for the submissions that have no cause yet."""
        if (size := self._count_open_bytes()) not in self._candidates:
            ranges = select_submissions(self._ranges, np.flatnonzero(self._is_unattributed))
            self._candidates[size] = Candidates(self._classifier, ranges)
        return self._candidates[size]

    def _get_bound(self, context: Undos) -> CapacityBound:
        """Return the bound after `context`. It depends on neither settings nor storage."""
        undos = frozenset(
            undo
            for undo in context
            if not (undo.assignments or undo.reset_key)
            and undo.diagnosis.failure not in STORAGE_FAILURES
        )
        counts_lateness = bool(self._replayer.is_late[self._is_unattributed].any())
        if (key := (undos, counts_lateness)) not in self._bounds:
            self._replayer.check_budget()  # it cannot be interrupted, and only replays use it
            self._bounds[key] = self._get_candidates().compute_link_bound([*undos], counts_lateness)
        return self._bounds[key]

    def _list_stages(self) -> Iterator[Stage]:
        """Yield the stages. The caller asks for one only while submissions have no cause."""
        get_candidates, replayer = self._get_candidates, self._replayer
        for _ in _EARLY_STAGES:
            yield self._next_stages.popleft()(get_candidates())
        self.bound = bound = self._get_bound(self._context)
        excess = bound.offered_bytes - (1 - _OVERHEAD_SHARE) * bound.deliverable_bytes
        excess -= replayer.sizes[~self._is_open].sum()
        self._next_stages = deque(_list_late_stages(bound))
        plain_context = self._context
        if not _is_overloaded(bound) or excess < self._count_open_bytes():
            for _ in range(_MAX_CHOICE_COUNT):
                context = self._context
                yield get_candidates().list_routing_choices()
                if context == self._context:
                    break
        self._context = plain_context  # a choice that suits scarce resources can waste more of them
        while self._next_stages:
            yield self._next_stages.popleft()(get_candidates())

    def _list_predicted_stages(self) -> Iterator[Stage]:
        """Later stages have the first candidates, because each new set reads the ledger again."""
        yield self._stage
        if not self._count_open_bytes():
            return
        context = (*self._context, *self._stage.undos)
        for list_stage in self._next_stages:
            if list_stage not in self._predicted_stages:
                self._predicted_stages[list_stage] = list_stage(self._get_candidates())
            yield (stage := self._predicted_stages[list_stage])
            context += (*stage.undos,) * (stage.mode == Mode.REMOVAL)
        is_slow = compute_min_replay_seconds(self._classifier.run) > _MIN_EARLY_BOUND_SECONDS
        if is_slow and not self.bound:
            with contextlib.suppress(TimeoutError):
                bound = next(iter(self._bounds.values()), None) or self._get_bound(context)
                yield from (item(self._get_candidates()) for item in _list_late_stages(bound))

    def _predict_search(self) -> Iterator[Undos]:
        yield ()
        bisections = (
            predict_bisection(step.series.context, step.series.locations, step.start, step.end)
            for step in sorted(self._steps, key=lambda step: -step.attribution.size)
        )
        stages = predict_stages(self._context, self._list_predicted_stages())
        yield from interleave_iterables([stages, *bisections])
        yield from self._predict_reductions()

    def _predict_reductions(self, first: Iterable[Undos] = ()) -> Iterator[Undos]:
        yield ()
        items = [item for item in self.attributions if item.location_count == 1]
        yield from (item.undos for item in items)
        reductions = (predict_reductions(item.context, item.undos) for item in items)
        yield from interleave_iterables([first, *reductions])

    def _split_step(self, step: _Step) -> None:
        series, point = step.series, choose_split(step.start, step.end)
        undos = series.context + series.list_undos(0, point)
        series.results[point] = self._replayer.replay_undos(undos)
        self._attribute_gains()

    def find_causes(self) -> bool:
        """Always continue with the most bytes: those of no stage yet, or of an unsplit step.

        Return False if the budget lacked a replay. The search then uses the finished ones.
        """
        self._replayer.predict_undos = self._predict_search
        stages = self._list_stages()
        has_stages, is_finished = True, True
        abandoned: set[Undos] = set()
        while True:
            steps = [step for step in self._steps if step.end - step.start > 1]
            steps = [step for step in steps if step.attribution.undos not in abandoned]
            step = max(steps, key=lambda step: step.attribution.size, default=None)
            if not self._replayer.replay_undos(self._context).missed_sizes.any():
                has_stages = False
            if has_stages and self._count_open_bytes() > (step.attribution.size if step else 0):
                try:
                    self._stage = next(stages)
                    self._test_stage(self._stage)
                except (StopIteration, TimeoutError) as error:  # no stage may be skipped
                    has_stages = False
                    is_finished &= isinstance(error, StopIteration)
                self._stage = Stage(Mode.REMOVAL, [])
            elif step:
                try:
                    self._split_step(step)
                except TimeoutError:
                    abandoned.add(step.attribution.undos)
            else:
                return is_finished and not abandoned

    def _measure_step(self, item: Attribution) -> int:
        """Return how many of the bytes of `item` its `undos` recover after its `context`."""
        replayer = self._replayer
        try:
            before, after = map(replayer.replay_undos, (item.context, item.context + item.undos))
        except InputError:
            return 0
        gains = before.missed_sizes - after.missed_sizes
        return int(gains.clip(0, replayer.sum_sizes(item.submissions)).sum())

    def _try_attribution(self, index: int, item: Attribution) -> bool:
        """Replace attribution `index` by `item` if replays show that as well."""
        if self._measure_step(item) < item.size:
            return False
        is_recovered = self._replayer.replay_undos(item.context + item.undos).is_recovered
        substituted = item.submissions[~is_recovered[item.submissions]]
        self.attributions[index] = replace(item, substituted=substituted)
        return True

    def _narrow_undos(self, index: int) -> None:
        """Drop the cause's needless outages or downtimes, by ever shorter periods."""
        pending = deque([sorted(self.attributions[index].undos, key=lambda undo: undo.start)])
        failure_count = 0
        while pending and failure_count < _MAX_NARROWING_FAILURE_COUNT:
            item = self.attributions[index]
            parts = islice(list_halves(list(pending)), _MAX_NARROWING_FAILURE_COUNT - failure_count)
            first = [*predict_narrowing(item.context, item.undos, parts)]
            self._replayer.predict_undos = partial(self._predict_reductions, first)
            dropped = pending.popleft()
            if undos := tuple(filterfalse({*dropped}.__contains__, item.undos)):
                if self._try_attribution(index, replace(item, undos=undos, solo_size=None)):
                    continue
                failure_count += 1
            if middle := len(dropped) // 2:
                pending += dropped[middle:], dropped[:middle]

    def _drop_context(self, index: int, locations: list[Undos]) -> None:
        """Drop as many of `locations` from the context as are unnecessary."""
        item, dropped = self.attributions[index], {*chain(*locations)}
        context = tuple(undo for undo in item.context if undo not in dropped)
        is_dropped = self._try_attribution(index, replace(item, context=context))
        if not is_dropped and (middle := len(locations) // 2):
            self._drop_context(index, locations[middle:])
            self._drop_context(index, locations[:middle])

    def _test_alone(self, index: int) -> None:
        item = self.attributions[index]
        solo = replace(item, context=(), solo_size=None)
        if not self._try_attribution(index, solo):
            self.attributions[index] = replace(item, solo_size=self._measure_step(solo))

    def reduce_causes(self) -> None:
        self._replayer.predict_undos = self._predict_reductions
        for index in range(len(self.attributions)):
            with contextlib.suppress(TimeoutError):  # an idle worker may have tested the next
                self._test_alone(index)
        for index in range(len(self.attributions)):
            self._narrow_undos(index)
            self._test_alone(index)
        for index, item in enumerate(self.attributions):
            if item.context:
                self._drop_context(index, group_locations(item.context))

    def list_attributions(self) -> Iterator[Attribution]:
        """Yield the causes with their `totals`, which need no further replay."""
        for item in self.attributions:
            results = map(self._replayer.replay_undos, (item.context, item.context + item.undos))
            yield replace(item, totals=tuple(result.sum_missed_sizes() for result in results))


def _find_limitation(run: FinishedRun, seconds: float) -> str:
    summary = run.summary
    if not summary.has_passed:
        return "the audit failed"
    if summary.is_stopped:
        return "the run was stopped"
    if seconds <= 0:
        return "--budget is 0"
    if summary.bundles.offered > _MAX_SUBMISSION_COUNT:
        return f"the run has over {_MAX_SUBMISSION_COUNT:,} submissions"
    if compute_min_replay_seconds(run) > seconds:
        return "the run is too large for --budget"
    return ""


def _search_causes(search: _Search, replayer: Replayer, is_checked_last: bool) -> ReplayCauses:
    is_reproduced, is_finished = None, False
    with contextlib.suppress(TimeoutError):
        if is_checked_last or (is_reproduced := replayer.reproduces_run()):
            is_finished = search.find_causes()
            if is_reproduced := is_reproduced or replayer.reproduces_run():
                search.reduce_causes()
    limitation = "" if is_finished else "--budget ended first"
    if is_reproduced is False:
        return ReplayCauses(limitation=_NOT_REPRODUCED)
    return ReplayCauses(
        [*search.list_attributions()], limitation, search.bound, bool(is_reproduced)
    )


@lru_cache(maxsize=1)
def attribute_misses(run: FinishedRun, seconds: float) -> ReplayCauses:
    """Return the causes that replays show within about `seconds` of wall time, largest first."""
    start = time.monotonic()
    if limitation := _find_limitation(run, seconds):
        return ReplayCauses(limitation=limitation)
    ranges = find_missed(run)
    ranges = ranges[ranges.stream < len(run.plan.flows)]  # those of clients come last
    classifier = FailureClassifier(run)
    if not len(ranges) or not (is_open := ~classifier.find_impossible(ranges)).any():
        return ReplayCauses()
    conclusion = SavedConclusion(run, _CONCLUSION_NAME, ReplayCauses)
    if causes := conclusion.read_result(seconds):
        return replace(causes, seconds=0)
    min_seconds = compute_min_replay_seconds(run)
    job_count, executor = (
        (1, InlineExecutor()) if min_seconds < _MAX_INLINE_SECONDS else (None, None)
    )
    model, directory = build_run_model(run.run_config), create_trial_directory(run)
    with open_runner(model, directory, Observer(), job_count, executor=executor) as runner:
        runner.deadline = start + seconds
        search = _Search(classifier, ranges, is_open, replayer := Replayer(run, ranges, runner))
        # A scenario, settings and seed give one result, so a run without clients need not wait for
        # its unchanged replay. One worker runs that last if the run is slow.
        is_slow = _MIN_REPLAY_COUNT * min_seconds > seconds
        is_checked_last = (is_slow or runner.worker_count > 1) and run.run_config.speed is None
        try:
            causes = _search_causes(search, replayer, is_checked_last)
        except Exception as error:  # a plugin can raise anything
            kind = "" if isinstance(error, ReplayError) else f"{type(error).__name__}: "
            return ReplayCauses(limitation=f"a replay failed with {kind}{error}")
    conclusion.write_result(seconds, causes)
    return replace(causes, seconds=time.monotonic() - start)
