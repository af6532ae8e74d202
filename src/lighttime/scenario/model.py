"""A scenario: the plan, and everything about its execution that nodes do not know."""

from dataclasses import dataclass, field

from lighttime.plan.model import ContactTable, Flow, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.scenario.change_types import Branch, NewContact
from lighttime.scenario.conditions import MAX_SEED as MAX_SEED
from lighttime.scenario.conditions import ContactInputs as ContactInputs
from lighttime.scenario.conditions import CrashModel as CrashModel
from lighttime.scenario.conditions import ErrorModel as ErrorModel
from lighttime.scenario.conditions import LinkFault as LinkFault
from lighttime.scenario.conditions import Probability as Probability
from lighttime.scenario.conditions import UncutContacts as UncutContacts
from lighttime.scenario.formats.options import NO_OPTIONS, PlanOptions
from lighttime.scenario.run_config import Crash, PlanRevision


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
    candidate_contacts: tuple[NewContact, ...] = ()  # the view periods that can be requested
    # For further plan files: the rate and delay of `[files]`, and the day number at the epoch.
    plan_options: PlanOptions = NO_OPTIONS
    first_day: int | None = None
    plan_extension: str = ""  # `plan_options.format` holds for the files with this extension
    # The `[[changes]]`, by time, and then the `[branch]`. The other fields already have them all.
    scripted_changes: tuple[Branch, ...] = ()
    branch: Branch | None = None
    is_sampled: bool = False  # `actual` is a whole sample, which no seed or branch replaces
    source_path: str = ""  # the absolute path from which it was loaded, if any

    @property
    def start(self) -> int:
        """The time in the scenario's files that is plan time 0."""
        return self.uncut.start if self.uncut else 0

    def list_branches(self) -> list[Branch]:
        return [*self.scripted_changes, *filter(None, [self.branch])]

    def get_contact_inputs(self) -> ContactInputs:
        return ContactInputs(*(getattr(self, name) for name in ContactInputs.__struct_fields__))

    def locate_flow(self, flow: Flow) -> str:
        """Return the prefix of a message about `flow`."""
        return f"{self.flow_locations.get(flow.name, self.name)}: flow {flow.name!r}"
