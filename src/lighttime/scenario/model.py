"""A scenario: the plan, and everything about its execution that nodes do not know."""

from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Annotated

import msgspec
from msgspec import Meta

from lighttime.plan.constants import NEVER
from lighttime.plan.model import ContactTable, Flow, IntArray, Plan, Schedule
from lighttime.plan.settings import PositiveDuration, Settings
from lighttime.scenario.formats.options import NO_OPTIONS, PlanOptions
from lighttime.scenario.run_config import Crash, PlanRevision

if TYPE_CHECKING:
    from lighttime.scenario.change_types import Branch

Probability = Annotated[float, Meta(ge=0, le=1, extra={"unit": "probability"})]
MAX_SEED = (1 << 63) - 1


class LinkFault(msgspec.Struct, frozen=True):
    """A scripted change to `links` during `start:end`: an outage, or replaced values."""

    links: list[int]
    start: int = 0
    end: int = NEVER
    outage: bool = False
    announced: bool = False  # the transmitter knows of the outage and does not radiate
    rate: int | None = None
    delay: int | None = None
    loss: float | None = None
    burst: int | None = None
    includes_acquisition: bool = False  # `end` is already that of the acquisition after the outage


class CrashModel(msgspec.Struct, frozen=True):
    """Silent downtimes of one node, which begin as a Poisson process."""

    mean_interval: PositiveDuration
    duration: PositiveDuration


class ErrorModel(msgspec.Struct, frozen=True):
    """Probabilities that a pass is silently damaged, each in one of four exclusive ways.

    A pass is a maximal sequence of adjacent contacts of one link that does not span the whole
    plan. Partial damage removes a uniform `min_fraction` to `max_fraction` of its duration.
    """

    lost: Probability = 0.0
    late: Probability = 0.0
    cut_short: Probability = 0.0
    interrupted: Probability = 0.0
    min_fraction: Probability = 0.1
    max_fraction: Probability = 0.5
    crashes: dict[str, CrashModel] = {}  # keyed by node name, which may contain `*`

    @property
    def has_outages(self) -> bool:
        return bool(self.lost or self.late or self.cut_short or self.interrupted)


class UncutContacts(msgspec.Struct, frozen=True, eq=False):
    """The planned contacts of a scenario with a `start` key, in the times of its files.

    The passes before `start` decide which of those in progress have an antenna.
    """

    start: int
    contacts: ContactTable
    schedule: Schedule | None
    revisions: list[PlanRevision]


class ContactInputs(msgspec.Struct, frozen=True, eq=False):
    """The fields of a `Scenario` that, with its plan, give a run's contacts and crashes."""

    actual: ContactTable | None
    faults: list[LinkFault]
    crashes: list[Crash]
    error_model: ErrorModel
    uncut: UncutContacts | None
    time_reference: tuple[int, ...] = ()


@dataclass(frozen=True)
class Scenario:
    name: str
    plan: Plan
    # Recorded actual contacts on the plan's links. If None, each run draws them from
    # `error_model` with its seed. `faults` apply on top in both cases.
    actual: ContactTable | None = None
    faults: list[LinkFault] = field(default_factory=list)
    crashes: list[Crash] = field(default_factory=list)
    error_model: ErrorModel = field(default_factory=ErrorModel)
    settings: Settings = field(default_factory=Settings)
    seed: int = 0
    warnings: list[str] = field(default_factory=list)  # found while loading
    flow_locations: dict[str, str] = field(default_factory=dict)  # "FILE:LINE" by flow name
    revisions: list[PlanRevision] = field(default_factory=list)  # see `RunConfig.revisions`
    # The line of each submission of a backlog flow, by flow name.
    backlog_lines: dict[str, IntArray] = field(default_factory=dict)
    uncut: UncutContacts | None = None  # None without a `start` key
    # The nodes at which the times of the planned contacts' file hold. `plan` has transmit times.
    time_reference: tuple[int, ...] = ()
    # For further plan files: the rate and delay of `[files]`, and the day number at the epoch.
    plan_options: PlanOptions = NO_OPTIONS
    first_day: int | None = None
    branch: "Branch | None" = None  # the other fields already have its change

    @property
    def start(self) -> int:
        """The time in the scenario's files that is plan time 0."""
        return self.uncut.start if self.uncut else 0

    def get_contact_inputs(self) -> ContactInputs:
        return ContactInputs(*(getattr(self, name) for name in ContactInputs.__struct_fields__))

    def locate_flow(self, flow: Flow) -> str:
        """Return the prefix of a message about `flow`."""
        return f"{self.flow_locations.get(flow.name, self.name)}: flow {flow.name!r}"
