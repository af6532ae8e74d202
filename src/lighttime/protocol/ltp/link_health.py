"""Which of several parallel links has lost requests."""

from typing import Final

from lighttime.protocol.ltp.round_trip import RoundTripModel

# Consecutive timeouts are a failure once the planned loss explains them with this probability.
MAX_LOSS_PROBABILITY: Final = 0.001
IDLE_TEST_DIVISOR: Final = 8  # without traffic, pings are 1/n of the failure's duration apart


class LinkHealth:
    """A link counts as failed from timeouts of the requests that it carried until an answer.

    While a parallel link can replace it, it carries only pings, at most one per round trip.
    """

    def __init__(self, round_trip: RoundTripModel) -> None:
        self._round_trip = round_trip
        self.failure_time = 0  # of the latest timeout, or 0
        self.next_test_time = 0
        self.idle_test_time = 0  # replaces `next_test_time` while the neighbor has no traffic
        self.ping_session = 0  # of the pings since the failure, or 0
        self.loss = 0.0  # planned, in the contact of the latest burst
        self._loss_probability = 1.0  # of all timeouts since the latest answer

    def record_timeout(self, now: int, request_loss: float) -> None:
        """Count the timeout of a request whose segment has the planned loss rate `request_loss`.

        That rate excuses only the first timeout: more would delay the detection of an outage.
        """
        is_explained = (
            self._loss_probability == 1.0 and request_loss + self.loss > MAX_LOSS_PROBABILITY
        )
        self._loss_probability *= min(0.5, 2 * self.loss)  # the request or its answer was lost
        if self._loss_probability <= MAX_LOSS_PROBABILITY and not is_explained:
            self.failure_time = now

    def record_request(self, departure: int) -> None:
        if self.failure_time:
            self.next_test_time = self._round_trip.find_reply_deadline(departure)
            interval = (departure - self.failure_time) // IDLE_TEST_DIVISOR
            self.idle_test_time = max(self.next_test_time, departure + interval)

    def record_answer(self) -> None:
        self.failure_time = self.next_test_time = self.idle_test_time = self.ping_session = 0
        self._loss_probability = 1.0
