"""A change to a scenario as a plain value, and the branch from which a change holds."""

from itertools import pairwise
from typing import Literal, NamedTuple

import msgspec

from lighttime.plan.constants import NEVER
from lighttime.plan.model import ContactTable, Flow, IntArray, Schedule
from lighttime.plan.priority_changes import PriorityChange
from lighttime.plan.settings import Settings
from lighttime.scenario.conditions import ContactInputs
from lighttime.scenario.conditions import NewContact as NewContact
from lighttime.scenario.run_config import Crash, PlanRevision
from lighttime.scenario.schema import CancellationTable, FaultTable, ProductTable

Kind = Literal[
    "outage",  # the link is as planned during `start:end`
    "rate",  # it has at least its planned rate
    "delay",  # it has its planned delay
    "loss",  # it loses no segments
    "capacity",  # it is `RATE_FACTOR` times as fast
    "link",  # it has no contacts
    "storage",  # the node has no storage limit
    "crash",  # it does not crash at `start`
    "plan update",  # the first plan takes place
    "outdated plan",  # all nodes have the last plan from the start
    "assignment",  # it is omitted; `target` indexes the assignments of all branches, in their order
]


class Relaxation(NamedTuple):
    kind: Kind
    target: int = -1  # the index of a link or a node
    start: int = 0
    end: int = NEVER


class AddedContact(NamedTuple):
    """Contact time on `link`, with the values of its planned contact at `template_time`."""

    link: int
    start: int
    end: int
    template_time: int


class SettingEdit(NamedTuple):
    """Replaces the assignments to `key` of the scenario's change at `time`."""

    time: int
    key: str
    value: str = ""  # empty to omit the key


class Change(msgspec.Struct, frozen=True):
    """All times are plan times, which count from `Scenario.start`."""

    description: str
    assignments: tuple[str, ...] = ()  # "KEY=VALUE", as for `--set`; "KEY=" removes an override
    group: str = ""  # the changes of one group are alternatives, listed mildest first
    added_contacts: tuple[AddedContact, ...] = ()
    kept_counts: tuple[tuple[int, int], ...] = ()  # flows, and how many submissions each keeps
    load: float = 1
    lost_pass: tuple[tuple[int, int], int] | None = None  # its two nodes, and a time within it
    crash: Crash | None = None
    details: tuple[str, ...] = ()  # every pass or product, where `description` abridges them
    is_request: bool = False  # the user gets it as a scenario, even if it changes only settings
    # Flows, and a row to omit from each. A periodic flow ends before that row.
    deferred_rows: tuple[tuple[int, int], ...] = ()
    parts: tuple["Change", ...] = ()  # the passes or deferrals that it consists of
    relaxations: tuple[Relaxation, ...] = ()  # faults and limits to remove
    rate_factors: tuple[tuple[int, float], ...] = ()  # links, and a factor for all their rates
    setting_edits: tuple[SettingEdit, ...] = ()
    # `assignments` and the fields below hold from this time, and no node knows of them earlier.
    # The other edits above name the links, passes and flows that the scenario's changes have
    # left. They edit its own files, as do `new_contacts` without a `time`.
    # The other fields below need one.
    time: int | None = None
    cancellations: tuple[CancellationTable, ...] = ()
    new_contacts: tuple[NewContact, ...] = ()  # added after `cancellations`
    faults: tuple[FaultTable, ...] = ()
    products: tuple[ProductTable, ...] = ()  # a later rule overrides an earlier one
    # Where each further step begins in `cancellations`, `new_contacts` and `faults`. A step applies
    # these three in that order, to the plan that the earlier steps have left.
    step_offsets: tuple[tuple[int, int, int], ...] = ()

    def list_steps(self) -> list["Change"]:
        """Return each step as a change with only its cancellations, contacts and faults."""
        ends = len(self.cancellations), len(self.new_contacts), len(self.faults)
        return [
            Change(
                "",
                time=self.time,
                cancellations=self.cancellations[first[0] : last[0]],
                new_contacts=self.new_contacts[first[1] : last[1]],
                faults=self.faults[first[2] : last[2]],
            )
            for first, last in pairwise([(0, 0, 0), *self.step_offsets, ends])
        ]

    def append_change(self, later: "Change") -> "Change":
        """Return the timed fields of this change followed by those of `later`."""
        merged = Change(later.description, self.assignments + later.assignments, time=self.time)
        for step in (*self.list_steps(), *later.list_steps()):
            offsets, last = merged.step_offsets, merged.list_steps()[-1]
            if (last.new_contacts or last.faults) and (step.cancellations or step.new_contacts):
                ends = len(merged.cancellations), len(merged.new_contacts), len(merged.faults)
                offsets = (*offsets, ends)
            merged = msgspec.structs.replace(
                merged,
                cancellations=merged.cancellations + step.cancellations,
                new_contacts=merged.new_contacts + step.new_contacts,
                faults=merged.faults + step.faults,
                step_offsets=offsets,
            )
        return msgspec.structs.replace(merged, products=self.products + later.products)

    @property
    def needs_scenario(self) -> bool:
        """Whether the user gets it as a scenario's files, instead of options of `run`."""
        return (
            self.is_request
            or bool(self.added_contacts or self.new_contacts or self.rate_factors)
            or bool(self.setting_edits)
            or self.time is not None
        )

    @property
    def affects_plan(self) -> bool:
        return self.edits_base or bool(self.relaxations) or self.time is not None

    @property
    def edits_base(self) -> bool:
        """Whether it has edits of the plan that nodes know from the start."""
        edits = self.added_contacts, self.kept_counts, self.deferred_rows, self.rate_factors
        new_contacts = self.time is None and self.new_contacts
        others = self.setting_edits, self.lost_pass, self.crash
        return any((*edits, new_contacts, *others)) or self.load != 1


class Branch(msgspec.Struct, frozen=True, eq=False):
    """The past that all seeds of a scenario share, and the scenario without `change`.

    The tables are on the links of the changed plan.
    """

    time: int
    past_seed: int
    change: Change
    # By link: `time`, or later if a segment may be in progress then, which nothing can recall.
    link_times: IntArray
    contacts: ContactTable
    schedule: Schedule | None
    revisions: list[PlanRevision]
    flows: list[Flow]
    inputs: ContactInputs
    keeps_seed: bool = False  # one seed holds before and after `time`, and `past_seed` is unused

    def get_past_seed(self, later_seed: int) -> int:
        """Return the seed before `time`, if `later_seed` holds from then on."""
        return later_seed if self.keeps_seed else self.past_seed


class ResolvedBranch(msgspec.Struct, frozen=True, eq=False):
    """What the nodes of a run know before and after `source.time`."""

    source: Branch  # its flows are the forecast before that time, resolved like `Plan.flows`
    radio: ContactTable  # replaces `RunConfig.radio` from the previous branch to that time
    settings: Settings  # replace `RunConfig.settings` from that time to the next branch
    loss_links: IntArray  # by link: its index for the loss model, which added links do not shift
    # Of the submissions before that time, including what the earlier branches made of them.
    priority_changes: list[PriorityChange] = []
