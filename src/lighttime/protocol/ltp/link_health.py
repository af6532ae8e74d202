"""Which of several parallel links has lost requests."""

from lighttime.protocol.ltp.round_trip import RoundTripModel


class LinkHealth:
    """A link counts as failed from a timeout of a request that it carried until an answer to one.

    While a parallel link can replace it, it carries one checkpoint per round trip, as a test.
    """

    def __init__(self, round_trip: RoundTripModel) -> None:
        self._round_trip = round_trip
        self.failure_time = 0  # of the latest timeout, or 0
        self.next_test_time = 0

    def record_request(self, departure: int) -> None:
        if self.failure_time:
            self.next_test_time = self._round_trip.find_reply_deadline(departure)

    def record_answer(self) -> None:
        self.failure_time = self.next_test_time = 0
