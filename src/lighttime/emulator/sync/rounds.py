"""Next-event-time exchange between hosts, without I/O.

In each round, every host sends all others its nodes' next event times, and the times of the frames
that it has sent to other hosts since its last round. It starts a round only after it has received
the previous one from all, so the messages of one round are a consistent snapshot of the network.
Each host derives from it a bound on the next event of every remote node.
"""

from typing import Final

import msgspec
import numpy as np

from lighttime.emulator.sync.lookahead import ContactGraph, build_contact_graph, compute_safe_times
from lighttime.emulator.sync.scheduler import DispatchState
from lighttime.emulator.sync.table import PROMISED_ROUND_COUNT, STARTED_ROUND_COUNT
from lighttime.plan.constants import NEVER
from lighttime.plan.model import IntArray
from lighttime.scenario.run_config import RunConfig

# A host can start this many rounds before it has the frames that a new connection resends.
_BLANK_ROUND_COUNT: Final = 2


class Round(msgspec.Struct, array_like=True, tag=0):
    """The arrays are int64. A *blank* round has none, and yields no bounds."""

    number: int
    unsynced_time: int = 0  # the least of the host's `SyncTable.unsynced_times`
    event_times: bytes = b""  # of the host's nodes, in ascending order of node
    receivers: bytes = b""
    frame_times: bytes = b""


class Rounds:
    """`host_nodes` has the nodes of each other host."""

    def __init__(
        self, run_config: RunConfig, schedule: DispatchState, host_nodes: dict[int, IntArray]
    ) -> None:
        node_count = len(run_config.plan.nodes)
        self._schedule = schedule
        self._host_nodes = host_nodes
        self.remote_nodes = np.concatenate(list(host_nodes.values()))
        self._graph = build_contact_graph(run_config, np.ones(node_count, np.bool_))
        self._event_times = np.zeros(node_count, np.int64)
        self.sent = Round(0)
        self._min_latency = run_config.settings.processing_delay
        self.target_time = 0  # the last round lets every node reach this time
        self._is_applied = True
        self._last_blank_number = 0
        self._latest_numbers = dict.fromkeys(host_nodes, -1)
        self._received: dict[int, dict[int, Round]] = {}  # by number, then by host
        self._is_paced = run_config.speed is not None
        self._last_frozen_number = 0  # the rounds up to this one raise no remote bound
        # The `Hello` of each other host has what it derived from the last coordinator's rounds.
        schedule.header[PROMISED_ROUND_COUNT] = schedule.header[STARTED_ROUND_COUNT]

    def load_graph(self, graph: ContactGraph, change_time: int) -> None:
        """Use the contacts of `graph`, and withdraw the bounds after they begin to differ."""
        self._graph = graph
        bounds = self._schedule.reported_bounds
        bounds[self.remote_nodes] = bounds[self.remote_nodes].clip(max=change_time)

    def reconnect_host(self, number: int) -> None:
        """Note a new connection to a host whose last round is `number`."""
        latest_number = max(self.sent.number, number)
        self._last_blank_number = max(self._last_blank_number, latest_number + _BLANK_ROUND_COUNT)

    def freeze_bounds(self, host: int) -> None:
        """Rely on no earlier round of `host`, whose restarted nodes learn the present bounds."""
        if self._is_paced:
            self._last_frozen_number = max(self._last_frozen_number, self._latest_numbers[host])

    def receive_round(self, host: int, message: Round) -> None:
        self._latest_numbers[host] = max(self._latest_numbers[host], message.number)
        if message.event_times:
            self._received.setdefault(message.number, {})[host] = message

    def is_complete(self) -> bool:
        return min(self._latest_numbers.values()) >= self.sent.number

    def is_next_round_blank(self) -> bool:
        return self._get_next_number() <= self._last_blank_number

    def is_awaited(self) -> bool:
        """Return whether another host has started the next round."""
        return max(self._latest_numbers.values()) > self.sent.number

    def can_start_round(self) -> bool:
        return self._is_applied and self.is_complete()

    def apply_round(self) -> None:
        """Raise the bounds of the remote nodes. All received frames must have been posted."""
        if self._is_applied or not self.is_complete():
            return
        self._is_applied = True
        messages = self._received.get(self.sent.number, {})
        self._received = {n: later for n, later in self._received.items() if n > self.sent.number}
        if not self.sent.event_times:
            return
        times = self._event_times
        times[self._schedule.nodes] = np.frombuffer(self.sent.event_times, np.int64)
        if len(messages) < len(self._host_nodes):
            self._record_promises(times)  # another host may have the missing messages
            return
        ordered = [messages[host] for host in self._host_nodes]
        times[self.remote_nodes] = _join_arrays([message.event_times for message in ordered])
        ordered.append(self.sent)
        receivers = _join_arrays([message.receivers for message in ordered])
        np.minimum.at(times, receivers, _join_arrays([message.frame_times for message in ordered]))
        self.target_time = compute_safe_times(self._graph, times) + self._min_latency
        self._record_promises(self._graph.bounds)
        if self.sent.number > self._last_frozen_number:
            nodes, bounds = self.remote_nodes, self._schedule.reported_bounds
            bounds[nodes] = np.maximum(bounds[nodes], self._graph.bounds[nodes])

    def _record_promises(self, bounds: IntArray) -> None:
        """No other host derives more than `bounds` for this host's nodes from the sent round."""
        if self._is_paced:
            schedule, nodes = self._schedule, self._schedule.nodes
            times = schedule.promised_times
            times[nodes] = np.maximum(times[nodes], bounds[nodes])
            schedule.header[PROMISED_ROUND_COUNT] = schedule.header[STARTED_ROUND_COUNT]

    def start_round(self, unsynced_time: int) -> Round | None:
        """Return the next round, which must follow all posted frames, or None if none is due."""
        schedule = self._schedule
        message = Round(self._get_next_number(), unsynced_time)
        receivers = self.remote_nodes[schedule.posted_times[self.remote_nodes] < NEVER]
        if not self.is_next_round_blank():
            frame_times = np.minimum(schedule.posted_times, schedule.granted_times)
            event_times = np.minimum(schedule.reported_bounds, frame_times)[schedule.nodes]
            message.event_times = event_times.tobytes()
            message.receivers = receivers.tobytes()
            message.frame_times = schedule.posted_times[receivers].tobytes()
            previous = msgspec.structs.replace(self.sent, number=message.number)
            if message == previous and not len(receivers) and not self.is_awaited():
                return None
            schedule.header[STARTED_ROUND_COUNT] += self._is_paced
        schedule.posted_times[receivers] = NEVER
        self.sent = message
        self._is_applied = False
        return message

    def _get_next_number(self) -> int:
        return max(self.sent.number + 1, min(self._latest_numbers.values()))


def _join_arrays(parts: list[bytes]) -> IntArray:
    return np.frombuffer(b"".join(parts), np.int64)
