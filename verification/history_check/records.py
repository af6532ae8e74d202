"""The events that clients record, and their files. Times named `wall_time` are monotonic."""

import os
from pathlib import Path

import msgspec

from lighttime.scenario.commands import Command


class _Event(msgspec.Struct, frozen=True, tag=True):
    pass


class Attempted(_Event):
    """A submission is about to be sent. `label` is its name, payload seed and, if any, key."""

    label: str
    source: str
    destination: str
    report_to: str
    size: int
    green_size: int
    priority: str
    lifetime: float | None
    has_key: bool
    speed: float  # of the run
    wall_time: float
    uses_tcpcl: bool = False  # it is an external node's bundle, which must arrive unchanged


class Accepted(_Event):
    label: str
    bundle_id: str
    creation_time: float
    is_duplicate: bool


class Witnessed(_Event):
    """The latest store version that the client has seen. Its next process presents it."""

    store_version: str


class Failed(_Event):
    label: str
    error: str  # the exception's class name, or the reason of a TCPCL refusal
    message: str
    request_time: float  # monotonic, like `reply_time`
    reply_time: float


class Interrupted(_Event):
    """A request ended with an error instead of a result, and the client will try again."""

    error: str
    wall_time: float


class KeyReused(_Event):
    """An accepted key was submitted with another payload."""

    label: str
    result: str  # the class name of the receipt or exception


class Opened(_Event):
    acknowledged_number: int


class Contended(_Event):
    """Two receivers of one endpoint made requests in turn, until one was refused."""

    success_count: int


class Received(_Event):
    number: int
    bundle_id: str
    label: str
    source: str
    priority: str
    digest: str
    missing_ranges: tuple[tuple[int, int], ...]
    is_corrupt: bool
    creation_time: float
    delivery_time: float
    wall_time: float


class Reported(_Event):
    number: int
    bundle_id: str
    expiry_time: float
    wall_time: float
    may_be_delivered: bool = True
    may_be_forwarded: bool = True
    is_corrupt: bool = False


class Acknowledging(_Event):
    number: int


class Acknowledged(_Event):
    number: int


class Saved(_Event):
    """A file in the output directory of `lighttime recv`."""

    label: str
    digest: str


class Extracted(_Event):
    """A file that `lighttime extract` saved after the run's end."""

    label: str
    digest: str
    missing_ranges: tuple[tuple[int, int], ...] = ()


class ExtractedReport(_Event):
    """`lighttime extract` printed an unread report, or that it found the bundle damaged."""

    bundle_id: str
    is_corrupt: bool = False


class SessionOpened(_Event):
    """An external node has connected to a TCPCL listener."""


class Transferred(_Event):
    """An external node has received a bundle, and is about to acknowledge its last segment."""

    label: str
    digest: str


class Commanding(_Event):
    """An operator is about to give a command."""

    kind: str
    unix_time: float
    wall_time: float


class Commanded(_Event):
    command: Command
    wall_time: float


class CommandFailed(_Event):
    is_refused: bool  # otherwise it may take effect
    error: str


Event = (
    Attempted
    | Accepted
    | Witnessed
    | Failed
    | Interrupted
    | KeyReused
    | Opened
    | Contended
    | Received
    | Reported
    | Acknowledging
    | Acknowledged
    | Saved
    | Extracted
    | ExtractedReport
    | SessionOpened
    | Transferred
    | Commanding
    | Commanded
    | CommandFailed
)
# The events of each client, by its role and endpoint.
History = dict[tuple[str, str], list[Event]]


def _read_complete_lines(path: Path) -> bytes:
    data = path.read_bytes()
    return data[: data.rfind(b"\n") + 1]


def read_events(path: Path) -> list[Event]:
    return msgspec.json.Decoder(Event).decode_lines(_read_complete_lines(path))


class EventLog:
    """Appends JSON lines to `path`, after removing a line that a kill left incomplete."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("ab")
        self._file.truncate(len(_read_complete_lines(path)))
        self.recovered_events = read_events(path)

    def append_events(self, *events: Event) -> None:
        self._file.write(msgspec.json.Encoder().encode_lines(events))
        self._file.flush()
        os.fdatasync(self._file.fileno())
