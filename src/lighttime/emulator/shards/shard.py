"""One process's share of a sharded replay (journal/shards.md).

In a round, each shard runs its events within one `processing_delay` of the earliest of all, and
exchanges frames with the others. While it waits for them, it runs later events that are safe
according to the latest record of each.
"""

from time import monotonic_ns

import numpy as np
from librt.strings import BytesWriter

from lighttime.emulator.frame import Frame
from lighttime.emulator.in_process import LocalDriver
from lighttime.emulator.node_snapshots import NodeFiles
from lighttime.emulator.shards import round_kernels
from lighttime.emulator.shards.mailbox import Mailbox
from lighttime.emulator.shards.round_kernels import ARRIVAL_COUNT, RoundTable
from lighttime.emulator.shards.spin_control import SpinControl
from lighttime.emulator.sync.frame_codec import FrameReader, write_frame, write_payload
from lighttime.emulator.sync.lookahead import ContactGraph
from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.model import IntArray
from lighttime.scenario.run_config import RunConfig


class Shard(LocalDriver):
    """The nodes whose entry in `owners` is `index`. All shards must call `run_until` alike."""

    def __init__(
        self,
        run_config: RunConfig,
        owners: IntArray,
        table: RoundTable,
        mailboxes: list[Mailbox],
        graph: ContactGraph,
        may_spin: bool,
        files: NodeFiles | None,
        index: int,
    ) -> None:
        self._node_array = np.flatnonzero(owners == index)
        super().__init__(run_config, self._node_array.tolist(), None, files)
        self._index = index
        self._records, self._wait_rows = table.records, table.wait_rows
        self._progress_times = table.progress_times
        self._mailboxes = mailboxes
        self._graph = graph
        self._spin_control = SpinControl(may_spin)
        self._owner_array = owners
        self._owners: list[int] = owners.tolist()
        self._positions: list[int] = ((owners == index).cumsum() - 1).tolist()  # in `nodes`
        self._link_sources: list[int] = run_config.plan.link_source.tolist()
        self._link_destinations: list[int] = run_config.plan.link_destination.tolist()
        self._writers: dict[int, BytesWriter] = {}  # by shard: this round's frames
        self.round_count = 0
        self.early_event_count = 0  # of the events that ran while the shard waited
        self.wait_time = 0  # wall nanoseconds
        # The kernels take the arrays; their `data` views are faster to index.
        self._time_array = np.full(len(owners), NEVER)
        self._safe_time_array = np.zeros(len(owners), np.int64)
        self._selected_array = np.zeros(len(self.nodes), np.int64)
        self._offset_array = np.zeros(len(mailboxes) + 1, np.int64)
        self._taken_rounds = np.zeros(len(mailboxes), np.int64)  # by shard: its latest record
        self._range_array = np.zeros(2 * len(mailboxes), np.int64)
        self._times, self._safe_times = self._time_array.data, self._safe_time_array.data
        self._selected, self._offsets = self._selected_array.data, self._offset_array.data
        self._ranges, self._barrier_row = self._range_array.data, table.wait_rows[-1].data
        for node in self.nodes:
            self._times[node.index] = node.get_next_time()

    def run_until(self, end: int) -> None:
        lookahead: int = self._run_config.settings.processing_delay
        while True:
            self._publish_round()
            earliest_time = -1
            while earliest_time < 0:
                seen_count: int = self._barrier_row[ARRIVAL_COUNT]
                if self.round_count > 1:  # safe times need a record of each shard
                    self._run_early_events(end + 1)
                earliest_time = self._await_round(seen_count)
            self._receive_frames()
            if earliest_time > end:
                break
            self._run_due_events(min(earliest_time + lookahead, end + 1))
            self._collapse_heap_if_due()
        self.now = self._progress_times[self._index] = end

    def _run_due_events(self, limit: int) -> None:
        count = round_kernels.select_due_nodes(
            self._node_array, self._time_array, limit, self._selected_array
        )
        for index in range(count):
            node: int = self._selected[index]
            position = self._positions[node]
            time = self.nodes[position].get_next_time()
            while time < limit:
                time = self._run_event(position, time)
            self._times[node] = time

    def _run_early_events(self, end: int) -> None:
        """Run safe events before `end`, until none is left or the other shards have arrived."""
        while not self._is_round_complete():
            count = round_kernels.select_safe_nodes(
                self._node_array, self._time_array, self._safe_time_array, end, self._selected_array
            )
            if not count:
                if not self._receive_frames():
                    return
                round_kernels.raise_safe_times(
                    self._records,
                    self._graph,
                    self._owner_array,
                    self._taken_rounds,
                    self._safe_time_array,
                    self.round_count,
                )
            for index in range(count):
                node: int = self._selected[index]
                safe_time: int = self._safe_times[node]
                position, limit = self._positions[node], min(safe_time, end)
                time = self.nodes[position].get_next_time()
                while time < limit and not self._is_round_complete():
                    time = self._run_event(position, time)
                    self.early_event_count += 1
                self._times[node] = time
                if time < limit:
                    return

    def _is_round_complete(self) -> bool:
        arrival_count: int = self._barrier_row[ARRIVAL_COUNT]
        return arrival_count >= self.round_count * len(self._mailboxes)

    def _publish_round(self) -> None:
        self.round_count += 1
        parts: list[bytes] = []
        offset = 0
        for shard in range(len(self._mailboxes)):
            if (writer := self._writers.get(shard)) is not None:
                parts.append(writer.getvalue())
                offset += len(writer)
            self._offsets[shard + 1] = offset
        if parts:
            self._writers.clear()
            self._mailboxes[self._index].write_message(self.round_count, b"".join(parts))
        round_kernels.publish_record(
            self._records,
            self._wait_rows,
            self._owner_array,
            self._time_array,
            self._offset_array,
            self._index,
            self.round_count,
        )

    def _await_round(self, seen_count: int) -> int:
        start_time = monotonic_ns()
        spin_time = self._spin_control.choose_spin_time(start_time)
        earliest_time = round_kernels.await_records(
            self._records,
            self._wait_rows,
            self._index,
            self.round_count,
            seen_count,
            spin_time,
            SECOND,
        )
        self.wait_time += monotonic_ns() - start_time
        return earliest_time

    def _receive_frames(self) -> bool:
        """Take the records and frames of newly arrived shards. Return whether any has arrived."""
        count = round_kernels.take_records(
            self._records, self._taken_rounds, self._range_array, self._index, self.round_count
        )
        for shard, mailbox in enumerate(self._mailboxes):
            size: int = self._ranges[2 * shard + 1]
            if size:
                data = mailbox.read_part(self.round_count, self._ranges[2 * shard], size)
                reader = FrameReader(data, 0)
                while not reader.is_at_end():
                    frame = reader.read_frame()
                    sender, peer = (
                        self._link_sources[frame.link],
                        self._link_destinations[frame.link],
                    )
                    self._send_frame(sender, peer, frame, reader.read_payload())
        return count > 0

    def _send_frame(self, sender: int, peer: int, frame: Frame, data: memoryview | None) -> None:
        owner = self._owners[peer]
        if owner == self._index:
            self._frame_count += 1
            node = self.nodes[self._positions[peer]]
            node.receive_frame(sender, frame, data, self._frame_count)
            self._times[peer] = node.get_next_time()
            return
        if (writer := self._writers.get(owner)) is None:
            writer = self._writers[owner] = BytesWriter()
        write_frame(writer, frame)
        write_payload(writer, data)
        time: int = self._times[peer]
        if frame.time < time:
            self._times[peer] = frame.time
