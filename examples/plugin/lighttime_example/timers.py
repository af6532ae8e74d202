"""`timers.policy = "backoff"`."""

from lighttime.protocol.ltp.parameters import HopParameters
from lighttime.protocol.ltp.round_trip import RoundTripModel
from lighttime.protocol.ltp.timer_policy import TimerPolicy


class BackoffPolicy(TimerPolicy):
    """Starts with the timeout of the `fixed` policy, and doubles it at each resend."""

    def __init__(self, parameters: HopParameters, round_trip: RoundTripModel) -> None:
        super().__init__(parameters, round_trip)
        self.uses_probes = False

    def find_reply_deadline(self, departure: int, retry_count: int) -> int:
        return departure + (self.parameters.fixed_timeout << retry_count)
