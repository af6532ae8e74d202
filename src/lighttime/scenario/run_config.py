"""The complete, resolved input of one run."""

from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Literal

import msgspec

from lighttime.plan.constants import NEVER
from lighttime.plan.model import ContactTable, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.scenario.commands import Command

if TYPE_CHECKING:
    from lighttime.scenario.change_types import ResolvedBranch
    from lighttime.scenario.model import ContactInputs

PayloadMode = Literal["real", "virtual"]


class Crash(msgspec.Struct, frozen=True):
    """A scripted crash: `node` is down from `time` until `time + downtime`."""

    node: int
    time: int
    downtime: int


class Capture(msgspec.Struct, frozen=True):
    """Links whose segments are written to pcap files when they depart in `start:end`."""

    links: list[int]
    start: int = 0
    end: int = NEVER


class SessionContacts(msgspec.Struct, frozen=True, eq=False):
    """What the LTP sessions of ION meet, without the waits that a trial adds to each delay."""

    planned: ContactTable  # from which ION computes its timers
    actual: ContactTable  # less the downtimes of the receivers


class TcpclListener(msgspec.Struct, frozen=True):
    """A loopback TCPCL port of `node`, and the ipn numbers of the external nodes behind it."""

    node: int
    port: int
    peer_numbers: list[int]
    has_shared_mailboxes: bool = False  # see `migrations.shared_mailboxes`


class PlanRevision(msgspec.Struct, frozen=True, eq=False):
    """The planned contacts that `nodes`, or all if None, know from `time` on."""

    time: int
    nodes: list[int] | None
    contacts: ContactTable  # on the links of the plan
    routing_tables: dict[str, IntArray] = {}
    scheduled: ContactTable | None = None  # as `Schedule.contacts`, if the plan has a schedule
    is_redundant: bool = False  # it changes nothing for `nodes`, which ignore it; it has no tables

    def informs_node(self, node: int) -> bool:
        return not self.is_redundant and (self.nodes is None or node in self.nodes)


@dataclass(frozen=True)
class RunConfig:
    """A scenario with its settings, duration, seed and faults applied.

    `plan.flows` end at the run's duration and have the lifetimes from `settings`; `plan.nodes`
    have the storage budgets from `settings`. All three contact tables share the plan's links.
    """

    name: str
    plan: Plan
    # When transmitters radiate: planned time less announced outages, at the actual rate where
    # an actual contact exists and the planned rate elsewhere, with the planned delay and loss.
    radio: ContactTable
    # When segments are carried: planned time intersected with actual time, with actual values.
    actual: ContactTable
    crashes: list[Crash]  # sorted by time; the downtimes of one node are disjoint
    settings: Settings
    seed: int
    payload_mode: PayloadMode = "real"
    speed: float | None = None  # plan seconds per wall second; None is `--speed max`
    commands: tuple[Command, ...] = ()  # of an audited run; they are no part of its `input/`
    capture: Capture | None = None
    # Arrays that `solvers` computes from `plan` and `settings` for the routers.
    routing_tables: dict[str, IntArray] = field(default_factory=dict)
    tcpcl_listeners: list[TcpclListener] = field(default_factory=list)
    # Recorded actual time outside the plan, which carries nothing. None if there is none.
    unplanned: ContactTable | None = None
    # With plan updates: the original plan and each update, by time. `plan.contacts` is then the
    # schedule in force, which no node knows in advance, and `routing_tables` is empty.
    revisions: list[PlanRevision] = field(default_factory=list)
    fast_forward: int = 0  # a paced run replays at full speed up to this time
    load: float = 1.0  # the factor by which `plan.flows` exceed the scenario's traffic
    # In a trial for ION: the bundles of the sessions that it would cancel count as undelivered.
    session_contacts: SessionContacts | None = None
    # For replays with other passes. None with `tune --target`, and in version 0.3.0 or earlier.
    contact_inputs: "ContactInputs | None" = None
    scripted_changes: "tuple[ResolvedBranch, ...]" = ()  # see `Scenario.scripted_changes`
    branch: "ResolvedBranch | None" = None

    def list_branches(self) -> "list[ResolvedBranch]":
        return [*self.scripted_changes, *filter(None, [self.branch])]

    def list_settings(self, end: int = NEVER) -> list[Settings]:
        """Return the settings at plan time 0, and those of each branch up to `end`."""
        later = (item.settings for item in self.list_branches() if item.source.time <= end)
        return [self.settings, *later]

    def list_revisions(self, node: int) -> list[PlanRevision]:
        """Return the plans that `node` knows, by time; the first is from time 0."""
        return [revision for revision in self.revisions if revision.informs_node(node)] or [
            PlanRevision(0, None, self.plan.contacts, self.routing_tables)
        ]
