"""When a reply or a custody signal is overdue: the `timers.policy` setting."""

from mypy_extensions import mypyc_attr

from lighttime.plan.constants import NEVER
from lighttime.plan.plugins import TIMER_POLICIES
from lighttime.protocol.ltp.parameters import HopParameters
from lighttime.protocol.ltp.round_trip import RoundTripModel


@mypyc_attr(allow_interpreted_subclasses=True)
class TimerPolicy:
    """The retransmission timeouts toward one neighbor. This class is the `plan` policy.

    Times are plan nanoseconds. A result may depend only on the sequence of calls.
    """

    def __init__(self, parameters: HopParameters, round_trip: RoundTripModel) -> None:
        self.parameters = parameters
        self.round_trip = round_trip
        # If True, one overdue segment per round trip is resent until an answer proves the others
        # lost. If False, each is resent at its deadline.
        self.uses_probes = True

    def find_reply_deadline(self, departure: int, retry_count: int) -> int:
        """Return when the answer to a segment whose last bit left at `departure` is overdue.

        The segment has been resent `retry_count` times. NEVER disables its timer.
        """
        return self.round_trip.find_reply_deadline(departure - 1)

    def find_custody_deadline(self, departure: int) -> int:
        """Return when the unsignalled bundles of a block that left by `departure` are resent.

        With NEVER, they are resent once the neighbor's signal or answer to a query omits them.
        """
        return NEVER


class FixedTimerPolicy(TimerPolicy):
    """Constant timeouts, whether or not a return contact exists."""

    def __init__(self, parameters: HopParameters, round_trip: RoundTripModel) -> None:
        super().__init__(parameters, round_trip)
        self.uses_probes = False

    def find_reply_deadline(self, departure: int, retry_count: int) -> int:
        return departure + self.parameters.fixed_timeout

    def find_custody_deadline(self, departure: int) -> int:
        return departure + self.parameters.fixed_custody_timeout


def create_timer_policy(
    name: str, parameters: HopParameters, round_trip: RoundTripModel
) -> TimerPolicy:
    if name == "plan":
        return TimerPolicy(parameters, round_trip)
    if name == "fixed":
        return FixedTimerPolicy(parameters, round_trip)
    policy: TimerPolicy = TIMER_POLICIES.load_factory(name)(parameters, round_trip)
    return policy
