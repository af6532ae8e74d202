"""The ports file of `lighttime links`: which UDP port leads through which hop."""

from collections.abc import Callable, Iterator
from itertools import cycle, islice
from typing import Annotated, Final, Literal

import msgspec

from lighttime.plan.model import Plan
from lighttime.plan.toml_file import format_toml
from lighttime.tuner.export.model import HOST

PORTS_NAME: Final = "ports.toml"
PORTS: Final = range(11_113, 32_768)  # below Linux's ephemeral ports

Program = Literal["ion", "hdtn"]
PortNumber = Annotated[int, msgspec.Meta(ge=1, le=65_535)]
# Maps the indexes of two nodes and a port of the second to the port that the first sends to.
PortSelector = Callable[[int, int, int], int]


class HopPort(msgspec.Struct, frozen=True):
    """Datagrams to `listen_port` cross from `source` to `destination`, then go to the target."""

    source: str
    destination: str
    listen_port: PortNumber
    target_port: PortNumber
    target_address: str = HOST


class PortsFile(msgspec.Struct, frozen=True):
    ports: list[HopPort]
    program: Program | None = None  # of an export

    def format_text(self) -> str:
        return format_toml(self, {}, "", defaults=False)


def select_direct_port(source: int, destination: int, target_port: int) -> int:
    return target_port


class PortAllocator:
    """Assigns listening ports from `PORTS`, after the first `reserved_count`."""

    def __init__(self, plan: Plan, reserved_count: int) -> None:
        self.ports: list[HopPort] = []
        self._plan = plan
        self._free_ports: Iterator[int] = islice(cycle(PORTS), reserved_count, None)

    def allocate_port(self, source: int, destination: int, target_port: int) -> int:
        """A `PortSelector`. Nothing listens on the port of a hop that has no link."""
        port, nodes = next(self._free_ports), self._plan.nodes
        if self._plan.find_links(source, destination):
            names = nodes[source].name, nodes[destination].name
            self.ports.append(HopPort(*names, port, target_port))
        return port
