"""The shared memory through which the nodes of a host and its coordinator exchange times.

Each node has a row, and the coordinator has the last one. A node writes *reports*: its next event
time and the frames that it has sent. The coordinator answers with *grants* of a safe time, below
which the node has all its frames. Any process can be killed at any instruction.
"""

import mmap
import os
import socket
import struct
from pathlib import Path
from typing import Final

import numpy as np

WORD_SIZE: Final = 8

# The first cache line of a row, which other processes write.
WAIT_STATE: Final = 0  # one of the states in `wakeup`
HAS_INPUT: Final = 1  # 1 if the node must read its sockets; senders set it before they post
GRANT_NUMBER: Final = 2  # a report that has the latest one acknowledges all grants
GRANT_SAFE_TIME: Final = 3
SYNC_REQUEST: Final = 4  # 1 if a neighbor waits until this node has synced its store
LAST_SLOT: Final = 5  # the number of the slot that the node owns or last owned, or 0
# The report, which belongs to the coordinator unless `report_states` has REPORT_EMPTY.
REPORT_BOUND: Final = 8  # the node emits no unreported frame earlier, unless a frame causes it
REPORT_WAKE_TIME: Final = 9  # the node requests a grant once its safe time would exceed this
REPORT_GRANT_NUMBER: Final = 10
REPORT_GENERATION: Final = 11  # or JOINING
REPORT_POST_COUNT: Final = 12
REPORT_POSTS: Final = 13  # (receiver, active time) of completely written messages
MAX_POST_COUNT: Final = 113
PID: Final = 240
IS_BOUND: Final = 241  # 1 if a waker has restricted the process to one core
WAIT_START_TIME: Final = 242  # the wall time at which the node last began to poll in a slot
SOCKET_ADDRESS: Final = 248  # the `sockaddr_un` of the process's wake-up socket
SOCKET_ADDRESS_SIZE: Final = 110
ROW_WIDTH: Final = 264  # an odd number of cache lines, which spreads the rows over the cache sets

JOINING: Final = -1
REPORT_EMPTY: Final = 0
REPORT_FULL: Final = 1
REPORT_AWAITED: Final = 2  # full, and the node must be woken to write the next report

# Indexes into `SyncTable.header`. The coordinator writes all but SAVED_COUNT.
# A generation begins whenever a process starts, and at each step of a checkpoint or a stop. Nothing
# is granted until every node has read its sockets, and has reported in the new generation.
GENERATION: Final = 0
HALTED_GENERATION: Final = 1  # in this generation, nodes run no event
IS_CLOSING: Final = 2  # 1 once all nodes have halted
CAN_SPIN: Final = 3  # 1 if the machine has idle cores, on which processes may poll
CHECKPOINT_GENERATION: Final = 4  # in this halted generation, each node writes the checkpoint
# The `CheckpointId` that the nodes restore or write; the token is 0 until the hosts have chosen.
CHECKPOINT_NUMBER: Final = 5
CHECKPOINT_TOKEN: Final = 6
CHANGE_COUNT: Final = 7  # of the `apply` commands that all further grants reflect
SLOWEST_NODE: Final = 8
WAKE_COUNT: Final = 9  # the grants, without extensions for queued nodes; for benchmarks
# Paced runs: the rounds with event times that have begun, and those that `promised_times` reflects.
STARTED_ROUND_COUNT: Final = 10
PROMISED_ROUND_COUNT: Final = 11
WRITTEN_COUNT: Final = 14  # of the checkpoints that the nodes have restored or written
SAVED_COUNT: Final = 15  # of those that the checkpoint keeper has synced and copied
_HEADER_WIDTH: Final = 16
_ARRAY_COUNT: Final = 5

# Columns of `SyncTable.slots`; see `dispatch`. Slot numbers start at 1.
MAX_SLOT_COUNT: Final = 256
CORE_MASK_WIDTH: Final = 16
SLOT_OWNER: Final = 0  # negative while another task is presumed to have the core
SLOT_TIME: Final = 1  # the wall time at which the owner changed
SLOT_CORE: Final = 16  # a `cpu_set_t`
SLOT_WIDTH: Final = SLOT_CORE + CORE_MASK_WIDTH
# Columns of its row 0.
SLOT_COUNT: Final = 1
OPEN_SLOT_COUNT: Final = 2  # only the slots up to this number may be owned
ALL_CORES: Final = SLOT_CORE


class SyncTable:
    """Maps the table in `directory`. A new table is filled with zeros."""

    def __init__(self, directory: Path, node_count: int) -> None:
        self.directory = directory
        self.coordinator = node_count  # its row index
        stride = node_count + -node_count % 8
        rows_start = _HEADER_WIDTH + _ARRAY_COUNT * stride
        descriptor = os.open(directory / "times", os.O_RDWR | os.O_CREAT, 0o600)
        slots_start = rows_start + ROW_WIDTH * (node_count + 1)
        queue_start = slots_start + SLOT_WIDTH * (MAX_SLOT_COUNT + 1)
        word_count = queue_start + node_count + 1
        os.posix_fallocate(descriptor, 0, WORD_SIZE * word_count)
        words = np.frombuffer(mmap.mmap(descriptor, 0), np.int64)
        os.close(descriptor)
        self.header = words[:_HEADER_WIDTH]
        self.rows = words[rows_start:slots_start].reshape(-1, ROW_WIDTH)
        self.slots = words[slots_start:queue_start].reshape(-1, SLOT_WIDTH)
        arrays = words[_HEADER_WIDTH:rows_start].reshape(-1, stride)[:, :node_count]
        self.report_states = arrays[0]
        # Other nodes rely on no incarnation of the node emitting a new frame before this time.
        self.promised_times = arrays[1]
        self.start_times = arrays[2]  # where the node last recovered from its store
        self.unsynced_times = arrays[3]  # the node's earliest commit point that is not synced
        self.progress_times = arrays[4]  # the node has no earlier event left; for `status` only

    def begin_generation(self, *, is_halted: bool) -> None:
        if is_halted:
            self.header[HALTED_GENERATION] = self.header[GENERATION] + 1
        self.header[GENERATION] += 1

    def has_halted(self) -> bool:
        """Return whether the unpaced nodes of this host run no event in this generation."""
        header = self.header
        return bool(header[IS_CLOSING] or header[GENERATION] == header[HALTED_GENERATION])

    def open_wake_socket(self, row: int) -> socket.socket:
        """Return the socket that wakes the process of `row`, and with which it wakes others."""
        path = self.directory / f"wake-{row}.sock"
        path.unlink(missing_ok=True)
        wake_socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        wake_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1024 * (len(self.rows) + 256))
        wake_socket.bind(str(path))
        self.rows[row, SOCKET_ADDRESS:].data.cast("B")[:SOCKET_ADDRESS_SIZE] = struct.pack(
            "H108s", socket.AF_UNIX, os.fsencode(path)
        )
        return wake_socket
