"""Protocol and model settings. `None` means that the value is derived from the plan."""

from typing import Annotated, Literal, get_args

import msgspec
from msgspec import Meta

from lighttime.plan.constants import MINUTE, SECOND

Duration = Annotated[int, Meta(ge=0, extra={"unit": "duration"})]
PositiveDuration = Annotated[int, Meta(gt=0, extra={"unit": "duration"})]
Size = Annotated[int, Meta(gt=0, extra={"unit": "size"})]
Count = Annotated[int, Meta(ge=0)]
PositiveCount = Annotated[int, Meta(gt=0)]
Planner = Literal["auto", "quotas", "reservations", "none"]


class Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A table of `settings.toml`."""


class RoutingSettings(Section, frozen=True):
    algorithm: Annotated[str, Meta(extra={"unit": "router"})] = "balanced"
    hop_cost: Duration | None = None  # `balanced` only: the time that one more hop must save
    orders_by_expiry: bool = False  # `cgr` only: its queues are otherwise first in, first out
    planner: Planner = "auto"  # `balanced` only: how the forecast is planned before the run

    def list_other_planners(self) -> list[str]:
        """Return the values of `planner` that could change the routes, other than "auto"."""
        names = get_args(Planner) if self.algorithm == "balanced" else ()
        return [name for name in names if name not in ("auto", self.planner)]


class TimerSettings(Section, frozen=True):
    policy: Annotated[str, Meta(extra={"unit": "timer policy"})] = "plan"
    margin: PositiveDuration = 2 * SECOND  # added to each direction of a round trip
    round_trip: PositiveDuration = 10 * MINUTE  # `fixed` only
    custody_timeout: PositiveDuration | None = None  # `fixed` only


class LtpSettings(Section, frozen=True):
    segment_size: Annotated[int, Meta(ge=128, le=65000, extra={"unit": "size"})] = 1400
    block_size: Size | None = None
    aggregation_time: Duration = 30 * SECOND
    max_aggregation_periods: PositiveCount = 8  # `balanced` only: the limit for sparse bulk bundles
    checkpoint_interval: Count = 0  # segments between discretionary checkpoints; 0 disables them
    max_retries: Count = 10
    max_sessions: PositiveCount | None = None


class CustodySettings(Section, frozen=True):
    # Take custody of the intact bundles of a block that still needs a repair.
    partial_blocks: bool = True
    # After a handover, signal by the earliest route and resend only the missing bundles.
    selective_resend: bool = True


class HopSettings(Section, frozen=True):
    """Overrides for one direction between two nodes."""

    margin: PositiveDuration | None = None
    round_trip: PositiveDuration | None = None
    custody_timeout: PositiveDuration | None = None
    block_size: Size | None = None
    checkpoint_interval: Count | None = None
    max_retries: Count | None = None
    max_sessions: PositiveCount | None = None


class FlowSettings(Section, frozen=True):
    lifetime: PositiveDuration | None = None


class NodeSettings(Section, frozen=True):
    storage: Size | None = None


class Settings(Section, frozen=True):
    processing_delay: PositiveDuration = SECOND
    custody_signal_delay: Duration = 2 * MINUTE
    max_bundle_size: Size | None = None  # payload bytes per fragment
    loss_model: Annotated[str, Meta(extra={"unit": "loss model"})] = "poisson"
    routing: RoutingSettings = RoutingSettings()
    timers: TimerSettings = TimerSettings()
    ltp: LtpSettings = LtpSettings()
    custody: CustodySettings = CustodySettings()
    hops: dict[str, HopSettings] = {}  # keyed by "SOURCE->DESTINATION" node names
    flows: dict[str, FlowSettings] = {}  # keyed by flow name
    nodes: dict[str, NodeSettings] = {}  # keyed by node name
