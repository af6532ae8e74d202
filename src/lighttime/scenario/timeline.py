"""What changes during a run, and when: contacts, crashes, plan updates, settings and forecasts.

A node reads its future only through a `Timeline`, so `EmulatedNode.load_timeline` can replace it.
journal/timeline.md has the reasons for this design.
"""

import weakref
from bisect import bisect_right
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from operator import attrgetter
from typing import Final, NamedTuple

from lighttime.plan.constants import NEVER
from lighttime.plan.model import ContactTable, Flow, Plan
from lighttime.plan.priority_changes import PriorityChange
from lighttime.plan.settings import Settings
from lighttime.scenario.intervals import has_equal_rows
from lighttime.scenario.run_config import Crash, PlanRevision, RunConfig

_get_time: Final = attrgetter("time")


class Stage(NamedTuple):
    """What holds from `time` until the next stage. No node knows it earlier."""

    time: int
    radio: ContactTable  # see `RunConfig.radio`
    settings: Settings
    flows: list[Flow]  # the list of the previous stage, unless the forecast changes
    seed: int  # of the segment losses
    priority_changes: list[PriorityChange]  # including those of the earlier stages


@dataclass
class _InputIndex:
    """What all nodes and incarnations of a process derive from one input."""

    crashes: dict[int, list[Crash]]  # by node
    # By the identity of the contacts and the flows. The nodes share a plan, and thus its caches,
    # for as long as one of them uses it.
    plans: weakref.WeakValueDictionary[tuple[int, int], Plan] = field(
        default_factory=weakref.WeakValueDictionary
    )
    first_plan: Plan | None = None  # stays alive, because forked nodes inherit its caches


_INPUT_INDEXES: Final[dict[int, _InputIndex]] = {}  # by the identity of a live run's input


def _get_input_index(run_config: RunConfig) -> _InputIndex:
    if id(run_config) not in _INPUT_INDEXES:
        crashes: dict[int, list[Crash]] = {}
        for crash in run_config.crashes:
            crashes.setdefault(crash.node, []).append(crash)
        _INPUT_INDEXES[id(run_config)] = _InputIndex(crashes)
        weakref.finalize(run_config, _INPUT_INDEXES.pop, id(run_config), None)
    return _INPUT_INDEXES[id(run_config)]


def count_past_items(items: Sequence[Crash | PlanRevision | Stage], time: int) -> int:
    """Return how many of `items`, which are sorted by time, are from `time` or earlier."""
    return bisect_right(items, time, key=_get_time)


def _list_stages(run_config: RunConfig) -> list[Stage]:
    stages = []  # the latest first
    radio, flows, seed = run_config.radio, run_config.plan.flows, run_config.seed
    for branch in reversed(run_config.list_branches()):
        source, settings, changes = branch.source, branch.settings, branch.priority_changes
        stages.append(Stage(source.time, radio, settings, flows, seed, changes))
        radio, seed = branch.radio, source.get_past_seed(seed)
        flows = source.flows if source.change.products else flows
    if not stages or stages[-1].time:
        stages.append(Stage(0, radio, run_config.settings, flows, seed, []))
    return stages[::-1]


class Timeline:
    """A view of `run_config`, in which every query is by plan time."""

    def __init__(self, run_config: RunConfig) -> None:
        self.run_config = run_config
        self.stages = _list_stages(run_config)  # by time; the first is from time 0

    def get_stage(self, time: int) -> Stage:
        return self.stages[count_past_items(self.stages, time) - 1]

    def list_crashes(self, node: int) -> list[Crash]:
        """The result is shared, and must not be modified."""
        return _get_input_index(self.run_config).crashes.get(node, [])

    def list_revisions(self, node: int) -> list[PlanRevision]:
        return self.run_config.list_revisions(node)

    def list_stage_revisions(self, node: int, time: int) -> list[PlanRevision]:
        """Return the revisions that `node` learns at exactly `time`, which is positive."""
        revisions = self.run_config.revisions
        first, end = count_past_items(revisions, time - 1), count_past_items(revisions, time)
        return [item for item in revisions[first:end] if item.informs_node(node)]

    def build_known_plan(self, revision: PlanRevision, time: int) -> Plan:
        """Return the plan of a node that has `revision` at `time`."""
        run_config, flows = self.run_config, self.get_stage(time).flows
        if not run_config.revisions:
            return run_config.plan
        index, key = _get_input_index(run_config), (id(revision.contacts), id(flows))
        if (plan := index.plans.get(key)) is None:
            plan = replace(run_config.plan, contacts=revision.contacts, flows=flows)
            index.plans[key] = plan
        if not revision.time:
            index.first_plan = plan
        return plan

    def list_changed_links(self, node: int, time: int) -> list[int]:
        """Return the links of `node` whose radio schedule a stage replaces at `time`."""
        old, new = self.get_stage(time - 1).radio, self.get_stage(time).radio
        links = self.run_config.plan.get_outbound_links(node)
        return [link for link in links if not has_equal_rows(old, new, link)]

    def find_next_stage(self, node: int, after: int) -> int:
        """Return when a stage next changes the plan or the radios of `node`, or NEVER."""
        for index in range(count_past_items(self.stages, after), len(self.stages)):
            time = self.stages[index].time
            if self.list_stage_revisions(node, time) or self.list_changed_links(node, time):
                return time
        return NEVER
