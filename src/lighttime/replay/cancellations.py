"""The submissions that ION would lose with a cancelled LTP session.

A trial's nodes measure the round trip, probe one session at a time, and resend a cancelled block.
ION does none of that, so the session of each forwarded block is simulated again with ION's timers.
Times are floats, and infinite if the plan ends first.
"""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from lighttime.plan.arrays import find_covered
from lighttime.plan.constants import SECOND
from lighttime.plan.model import ContactTable, FloatArray, IntArray
from lighttime.protocol.ltp.parameters import HopParameters
from lighttime.protocol.timers import round_up
from lighttime.replay.outcome import CancelledSession
from lighttime.scenario.damage import hash_to_uniform
from lighttime.scenario.intervals import clip_to_windows, subtract_contacts
from lighttime.scenario.run_config import RunConfig, SessionContacts

MIN_ION_RETRIES: Final = 3
_NEGLIGIBLE_PROBABILITY: Final = 1e-12  # that segment losses exhaust the retries of one request
_COLUMNS: Final = ("node", "peer", "time", "session", "stream", "first", "count", "length")


def _compute_keys(streams: IntArray, sequence_numbers: IntArray) -> IntArray:
    return streams << 32 | sequence_numbers


class _Timeline:
    """The rows of a hop's `links`, which do not overlap, and a last one at an infinite time."""

    def __init__(self, table: ContactTable, links: list[int]) -> None:
        rows = np.arange(*table.offsets[[links[0], links[-1] + 1]]) if links else np.arange(0)
        rows = rows[table.start[rows].argsort()]
        self.start, self.end = (np.append(item[rows], np.inf) for item in (table.start, table.end))
        self.delay, self.loss = np.append(table.delay[rows], 0.0), np.append(table.loss[rows], 1.0)
        self.rate = np.append(table.rate[rows], np.inf)

    def find_rows(self, times: FloatArray) -> IntArray:
        """Return the row that contains each of `times`, or else the next one."""
        return self.end[:-1].searchsorted(times, "right")


class _Direction:
    """One direction of an ION span."""

    def __init__(self, run_config: RunConfig, contacts: SessionContacts, node: int, peer: int):
        settings, links = run_config.settings, run_config.plan.find_links(node, peer)
        self.planned, self._actual = (
            _Timeline(table, links) for table in (contacts.planned, contacts.actual)
        )
        self._modeled = _Timeline(run_config.plan.contacts, links)
        self.parameters = parameters = HopParameters(run_config.plan, settings, node, peer)
        self.attempt_count = 1 + max(MIN_ION_RETRIES, parameters.max_retries)
        self.queue_time = max(
            SECOND, round_up(2 * (settings.processing_delay + parameters.margin), SECOND)
        )

    def find_departures(self, times: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return when segments that are queued at `times` leave, and their expected arrivals.

        The exported ranges are the planned delays, rounded to whole seconds.
        """
        rows = self.planned.find_rows(times)
        departures = np.maximum(times, self.planned.start[rows])
        return departures, departures + (self.planned.delay[rows] + SECOND // 2) // SECOND * SECOND

    def find_conditions(self, departures: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the loss rate at `departures`, which is 1 in an outage, and the arrival times."""
        rows = self._actual.find_rows(departures)
        losses = np.where(departures < self._actual.start[rows], 1, self._actual.loss[rows])
        return losses, departures + self._actual.delay[rows]

    def transmit_segments(self, departures: FloatArray, draws: FloatArray) -> FloatArray:
        losses, arrivals = self.find_conditions(departures)
        return np.where(draws < losses, np.inf, arrivals)

    def find_waits(self, times: FloatArray) -> FloatArray:
        """Return the longest time by which ION starts a block later than the trial."""
        rows = self.planned.find_rows(times)
        return np.asarray(self._modeled.delay[rows] - self.planned.delay[rows])


class _Request(NamedTuple):
    """A checkpoint or a report in each session, with all its retries."""

    arrivals: FloatArray  # of the first copy
    answers: FloatArray  # the first arrival of an acknowledgment, if each copy gets one
    cancellations: FloatArray  # when the last timer expires


def _add_timeouts(
    outbound: _Direction, inbound: _Direction, times: FloatArray, count: int
) -> FloatArray:
    """Return `times` after `count` timeouts, which are equal within a pair of planned contacts."""
    times, counts = times.copy(), np.full_like(times, count)
    while len(indexes := np.flatnonzero((counts > 0) & np.isfinite(times))):
        departures, arrivals = outbound.find_departures(times[indexes])
        replies, deadlines = inbound.find_departures(arrivals)
        times[indexes] = deadlines = deadlines + outbound.queue_time
        counts[indexes] -= 1
        is_periodic = (replies == arrivals) & np.isfinite(deadlines)
        indexes, departures, arrivals, deadlines = (
            item[is_periodic] for item in (indexes, departures, arrivals, deadlines)
        )
        remaining_times = np.minimum(
            outbound.planned.end[outbound.planned.find_rows(departures)] - departures,
            inbound.planned.end[inbound.planned.find_rows(arrivals)] - arrivals,
        )
        timeouts = deadlines - departures
        steps = np.minimum(counts[indexes], np.ceil(remaining_times / timeouts) - 1)
        times[indexes] += steps * timeouts
        counts[indexes] -= steps
    return times


def _send_requests(
    outbound: _Direction, inbound: _Direction, times: FloatArray, seed: int, *keys: IntArray
) -> _Request:
    """A timer is suspended while the peer has no planned contact."""
    first_arrivals = first_answers = np.full_like(times, np.inf)
    for attempt in range(outbound.attempt_count):
        request_draws, answer_draws = (
            hash_to_uniform(seed, *keys, np.full_like(keys[0], 2 * attempt + side))
            for side in range(2)
        )
        departures, planned_arrivals = outbound.find_departures(times)
        arrivals = outbound.transmit_segments(departures, request_draws)
        answers = inbound.transmit_segments(inbound.find_departures(arrivals)[0], answer_draws)
        first_arrivals = np.minimum(first_arrivals, arrivals)
        first_answers = np.minimum(first_answers, answers)
        times = inbound.find_departures(planned_arrivals)[1] + outbound.queue_time
        if not attempt:
            times -= SECOND  # ION rounds the start of a timer down to a whole second
        if (times >= first_answers).all():  # no later copy can be the first
            times = _add_timeouts(outbound, inbound, times, outbound.attempt_count - 1 - attempt)
            break
    return _Request(first_arrivals, first_answers, times)


def _simulate_sessions(
    outbound: _Direction, inbound: _Direction, times: FloatArray, sizes: IntArray, seed: int
) -> FloatArray:
    """Return when the session of each block is cancelled, if the block is incomplete then."""
    parameters, indexes = outbound.parameters, np.arange(len(times))
    missing_counts = np.ceil(sizes / parameters.segment_size)
    results, deadlines = np.full((2, len(times)), np.inf)
    round_index = 0
    while len(indexes):
        data_keys, checkpoint_keys, report_keys = (
            (indexes, np.full_like(indexes, 3 * round_index + kind)) for kind in range(3)
        )
        starts = outbound.find_departures(times)[0]
        rates = outbound.planned.rate[outbound.planned.find_rows(starts)]
        airtimes = np.minimum(missing_counts * parameters.segment_size, sizes[indexes]) * 8 / rates
        ends = outbound.find_departures(starts + airtimes * SECOND)[0]
        losses = np.maximum(*(outbound.find_conditions(item)[0] for item in (starts, ends)))
        # The last segment is the checkpoint, so each round delivers at least one.
        is_complete = hash_to_uniform(seed, *data_keys) < (1 - losses) ** (missing_counts - 1)
        missing_counts = np.maximum(1, np.rint((missing_counts - 1) * losses))
        checkpoint = _send_requests(outbound, inbound, ends, seed, *checkpoint_keys)
        is_complete &= np.isfinite(checkpoint.arrivals) & (checkpoint.arrivals <= deadlines)
        indexes, missing_counts, deadlines, arrivals, cancellations, *keys = (
            item[~is_complete]
            for item in (indexes, missing_counts, deadlines, *checkpoint[::2], *report_keys)
        )
        if not len(indexes):
            break
        report = _send_requests(inbound, outbound, arrivals, seed, *keys)
        for answers, limits in (report.arrivals, cancellations), report[1:]:
            deadlines = np.where(answers > limits, np.minimum(deadlines, limits), deadlines)
        is_open = report.arrivals < deadlines
        results[indexes[~is_open]] = deadlines[~is_open]
        indexes, times, missing_counts, deadlines = (
            item[is_open] for item in (indexes, report.arrivals, missing_counts, deadlines)
        )
        round_index += 1
    return np.asarray(results)


def _find_impaired_hops(run_config: RunConfig, contacts: SessionContacts) -> set[tuple[int, int]]:
    """Return the hops whose retries an outage, a longer delay or segment losses can exhaust."""
    plan, planned, actual = run_config.plan, contacts.planned, contacts.actual
    is_impaired = np.zeros(len(plan.link_source), np.bool_)
    is_impaired[subtract_contacts(planned, actual).link] = True
    parts, rows = clip_to_windows(actual, planned.offsets, planned.start, planned.end)
    is_impaired[parts.link[parts.delay > planned.delay[rows]]] = True
    losses = np.zeros(len(is_impaired))
    np.maximum.at(losses, actual.link, actual.loss)
    hops = set()
    for link in np.flatnonzero(is_impaired | (losses > 0)).tolist():
        hop = plan.link_source.item(link), plan.link_destination.item(link)
        retry_count = min(
            HopParameters(plan, run_config.settings, *item).max_retries for item in (hop, hop[::-1])
        )
        probability = min(1, 2 * losses[link]) ** max(MIN_ION_RETRIES, retry_count)
        if is_impaired[link] or probability > _NEGLIGIBLE_PROBABILITY:
            hops |= {hop, hop[::-1]}
    return hops


class CancelledSubmissions:
    """It is false if no session of `run_config` can be cancelled."""

    def __init__(self, run_config: RunConfig) -> None:
        self._run_config, contacts = run_config, run_config.session_contacts
        hops = _find_impaired_hops(run_config, contacts) if contacts else ()
        self._hop_keys = np.array([_compute_keys(*hop) for hop in np.array([*hops])], np.int64)
        self._transfers = [np.zeros((len(_COLUMNS), 0), np.int64)]
        self._first_keys = self._end_keys = np.zeros(0, np.int64)  # of the ranges, each sorted
        self.first_session: CancelledSession | None = None

    def __bool__(self) -> bool:
        return bool(len(self._hop_keys))

    def add_transfers(self, records: dict[str, IntArray]) -> None:
        """Add `FORWARD` records, in any order."""
        is_impaired = np.isin(_compute_keys(records["node"], records["peer"]), self._hop_keys)
        self._transfers.append(np.array([records[name][is_impaired] for name in _COLUMNS]))

    def simulate_sessions(self) -> None:
        """Call this after the last `add_transfers`."""
        run_config, transfers = self._run_config, np.concatenate(self._transfers, axis=1)
        if not (run_config.session_contacts and transfers.size):
            return
        blocks, indexes = np.unique(transfers[:4], axis=1, return_inverse=True)
        streams, firsts, counts, lengths = transfers[4:]
        sizes = np.bincount(indexes := indexes.ravel(), counts * lengths).astype(np.int64).clip(1)
        hop_keys, ends = _compute_keys(*blocks[:2]), np.full(len(sizes), np.inf)
        for rows in np.split(np.arange(len(sizes)), np.flatnonzero(np.diff(hop_keys)) + 1):
            hop, times = blocks[:2, rows[0]].tolist(), blocks[2, rows].astype(np.float64)
            outbound, inbound = (
                _Direction(run_config, run_config.session_contacts, *item)
                for item in (hop, hop[::-1])
            )
            seed = int(hash_to_uniform(run_config.seed, hop_keys[rows[:1]]).item() * 2**53)
            for starts in times, times + outbound.find_waits(times):
                cancellations = _simulate_sessions(outbound, inbound, starts, sizes[rows], seed)
                ends[rows] = np.minimum(ends[rows], cancellations)
        rows = np.flatnonzero(counts * np.isfinite(ends)[indexes])
        first_keys = _compute_keys(streams[rows], firsts[rows])
        self._first_keys, self._end_keys = np.sort(first_keys), np.sort(first_keys + counts[rows])
        if len(self._first_keys):
            node, peer, start = blocks[:3, ends.argmin()].tolist()
            self.first_session = CancelledSession(node, peer, start, int(ends.min()))

    def contains(self, flows: IntArray, sequence_numbers: IntArray) -> NDArray[np.bool_]:
        keys = _compute_keys(flows, sequence_numbers)
        return find_covered(self._first_keys, self._end_keys, keys)
