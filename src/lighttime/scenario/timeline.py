"""What changes during a run, and when: contacts, crashes, plan updates, settings and forecasts.

A node reads its future only through a `Timeline`, so `EmulatedNode.load_timeline` can replace it.
journal/timeline.md has the reasons for this design.
"""

import weakref
from dataclasses import replace
from typing import Final, NamedTuple

from lighttime.plan.constants import NEVER
from lighttime.plan.model import ContactTable, Flow, Plan
from lighttime.plan.priority_changes import PriorityChange
from lighttime.plan.settings import Settings
from lighttime.scenario.intervals import has_equal_rows
from lighttime.scenario.run_config import Crash, PlanRevision, RunConfig

# By the identity of a live run's input, and of a plan's contacts and flows. The nodes of a process
# share a plan, and thus its caches.
_KNOWN_PLANS: Final[dict[int, dict[tuple[int, int], Plan]]] = {}


class Stage(NamedTuple):
    """What holds from `time` until the next stage. No node knows it earlier."""

    time: int
    radio: ContactTable  # see `RunConfig.radio`
    settings: Settings
    flows: list[Flow]  # the list of the previous stage, unless the forecast changes
    seed: int  # of the segment losses
    priority_changes: list[PriorityChange]  # including those of the earlier stages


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
        return [stage for stage in self.stages if stage.time <= time][-1]

    def list_crashes(self, node: int) -> list[Crash]:
        return [crash for crash in self.run_config.crashes if crash.node == node]

    def list_revisions(self, node: int) -> list[PlanRevision]:
        return self.run_config.list_revisions(node)

    def build_known_plan(self, revision: PlanRevision, time: int) -> Plan:
        """Return the plan of a node that has `revision` at `time`."""
        run_config, flows = self.run_config, self.get_stage(time).flows
        if not run_config.revisions:
            return run_config.plan
        if id(run_config) not in _KNOWN_PLANS:
            weakref.finalize(run_config, _KNOWN_PLANS.pop, id(run_config), None)
        plans, key = _KNOWN_PLANS.setdefault(id(run_config), {}), (id(revision.contacts), id(flows))
        if key not in plans:
            plans[key] = replace(run_config.plan, contacts=revision.contacts, flows=flows)
        return plans[key]

    def list_changed_links(self, node: int, time: int) -> list[int]:
        """Return the links of `node` whose radio schedule a stage replaces at `time`."""
        old, new = self.get_stage(time - 1).radio, self.get_stage(time).radio
        links = self.run_config.plan.get_outbound_links(node)
        return [link for link in links if not has_equal_rows(old, new, link)]

    def find_next_stage(self, node: int, after: int) -> int:
        """Return when a stage next changes the plan or the radios of `node`, or NEVER."""
        for stage in self.stages:
            if stage.time > after and (
                any(revision.time == stage.time for revision in self.list_revisions(node))
                or self.list_changed_links(node, stage.time)
            ):
                return stage.time
        return NEVER
