"""What happens to a plan's links and nodes: faults, the error model and the actual contacts."""

from typing import Annotated, Final, NamedTuple

import msgspec
from msgspec import Meta

from lighttime.plan.constants import DAY, NEVER
from lighttime.plan.model import UNSTATED, ContactTable, Schedule
from lighttime.plan.settings import PositiveDuration
from lighttime.scenario.formats.options import NO_OPTIONS, PlanOptions
from lighttime.scenario.run_config import Crash, PlanRevision
from lighttime.scenario.schema import MAX_SEED as MAX_SEED
from lighttime.scenario.schema import FaultTable
from lighttime.scenario.schema import Probability as Probability

MAX_RATE_FACTOR: Final = 100
MAX_RATE_SPREAD: Final = 0.9
DAMAGE_KINDS: Final = ("lost", "late", "cut_short", "interrupted")
RateFactor = Annotated[float, Meta(gt=0, le=MAX_RATE_FACTOR, extra={"unit": "ratio"})]
RateSpread = Annotated[float, Meta(ge=0, le=MAX_RATE_SPREAD, extra={"unit": "probability"})]
OutageDuration = Annotated[int, Meta(gt=0, le=3653 * DAY, extra={"unit": "duration"})]


class LinkFault(msgspec.Struct, frozen=True, eq=False):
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
    # Its source, in the times of the scenario's files, which also covers contacts added later.
    table: FaultTable | None = None

    def __eq__(self, other: object) -> bool:
        """Compare the effects, without `table`."""
        astuple = msgspec.structs.astuple
        return isinstance(other, LinkFault) and astuple(self)[:-1] == astuple(other)[:-1]

    def __ne__(self, other: object) -> bool:
        return not self == other


class CrashModel(msgspec.Struct, frozen=True):
    """Silent downtimes of one node, which begin as a Poisson process."""

    mean_interval: PositiveDuration
    duration: PositiveDuration


class LinkModel(msgspec.Struct, frozen=True):
    """Replaces values of `ErrorModel`, and of earlier rules, for the matching links."""

    link: list[str] | str | None = None
    link_type: list[str] | str | None = None
    lost: Probability | None = None
    late: Probability | None = None
    cut_short: Probability | None = None
    interrupted: Probability | None = None
    min_fraction: Probability | None = None
    max_fraction: Probability | None = None
    rate_factor: RateFactor | None = None  # the mean of the actual rate over the planned one
    rate_spread: RateSpread | None = None  # a pass departs from that by up to this fraction


class OutageModel(msgspec.Struct, frozen=True, kw_only=True):
    """Silent outages, a Poisson process at each matching site or else each pair of nodes."""

    site: str | None = None
    link: list[str] | str | None = None
    link_type: list[str] | str | None = None
    mean_interval: PositiveDuration
    duration: OutageDuration
    max_duration: OutageDuration | None = None  # if set, durations are uniform up to it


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
    links: list[LinkModel] = []
    outages: list[OutageModel] = []

    @property
    def has_outages(self) -> bool:
        """Whether samples depart from the planned contacts, by outages or by their rates."""
        models: list[ErrorModel | LinkModel] = [self, *self.links]
        has_damage = any(getattr(model, kind) for model in models for kind in DAMAGE_KINDS)
        return has_damage or bool(self.outages) or self.has_rate_factors

    @property
    def has_rate_factors(self) -> bool:
        return any(rule.rate_factor not in (None, 1) or rule.rate_spread for rule in self.links)


class UncutContacts(msgspec.Struct, frozen=True, eq=False):
    """The planned contacts of a scenario with a `start` key, in the times of its files.

    The passes before `start` decide which of those in progress have an antenna.
    """

    start: int
    contacts: ContactTable
    schedule: Schedule | None
    revisions: list[PlanRevision]


class NewContact(NamedTuple):
    """A one-way contact with its own values, between node indexes. The plan may lack its link."""

    source: int
    destination: int
    link_type: int
    start: int
    end: int
    rate: int
    delay: int
    loss: float = 0.0
    acquisition_time: int = UNSTATED  # by default, that of the link's planned passes


class ContactInputs(msgspec.Struct, frozen=True, eq=False):
    """The fields of a `Scenario` that, with its plan, give a run's contacts and crashes."""

    actual: ContactTable | None
    faults: list[LinkFault]
    crashes: list[Crash]
    error_model: ErrorModel
    uncut: UncutContacts | None
    time_reference: tuple[int, ...] = ()
    candidate_contacts: tuple[NewContact, ...] = ()
    plan_options: PlanOptions = NO_OPTIONS
    first_day: int | None = None
    plan_extension: str = ""
