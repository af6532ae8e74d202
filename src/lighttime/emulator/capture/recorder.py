"""Writes the segments that a node radiates on captured links, lost ones included."""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from urllib.parse import quote

from lighttime.emulator.block_layout import BlockLayout
from lighttime.emulator.capture.pcap_file import MAX_CAPTURE_SOURCE_SIZE, CaptureFile, sync_capture
from lighttime.emulator.in_process import LocalDriver
from lighttime.emulator.node import EmulatedNode
from lighttime.plan.file_system import MAX_NAME_SIZE, shorten_name
from lighttime.plan.model import Plan
from lighttime.protocol.bp.block import Block
from lighttime.protocol.bp.encoder import BundleEncoder
from lighttime.protocol.bp.header import measure_payloads
from lighttime.protocol.ltp.codec import encode_burst
from lighttime.protocol.ltp.layout import Burst
from lighttime.scenario.run_config import Capture, RunConfig


def get_capture_name(plan: Plan, link: int) -> str:
    """Return "SOURCE,DESTINATION.pcap", with the link type if the plan has several."""
    parts = [plan.nodes[ends[link]].name for ends in (plan.link_source, plan.link_destination)]
    if len(plan.link_types) > 1:
        parts.append(quote(plan.link_types[plan.link_type[link]], safe=""))
    source = shorten_name(parts[0], MAX_CAPTURE_SOURCE_SIZE)
    return shorten_name(",".join([source, *parts[1:]]), MAX_NAME_SIZE - len(".pcap")) + ".pcap"


def list_captured_links(run_config: RunConfig, node: int) -> list[int]:
    capture = run_config.capture
    links = run_config.plan.get_outbound_links(node)
    return [] if capture is None else sorted(set(links).intersection(capture.links))


def delete_captures(run_config: RunConfig, node: int, directory: Path) -> None:
    """Delete what an earlier computation of `node` has captured. Call it at plan time 0."""
    for link in list_captured_links(run_config, node):
        (directory / get_capture_name(run_config.plan, link)).unlink(missing_ok=True)


def sync_captures(run_config: RunConfig, node: int, directory: Path) -> None:
    """Call it before `node` counts as closed: it is then no longer recomputed."""
    for link in list_captured_links(run_config, node):
        if (path := directory / get_capture_name(run_config.plan, link)).exists():
            sync_capture(path)


def _clear_gaps(payload: bytes | memoryview, gaps: tuple[int, ...]) -> bytes:
    """Return `payload` with zeros in `gaps`, where the store has bytes of deleted bundles."""
    cleared = bytearray(payload)
    for start, end in zip(gaps[::2], gaps[1::2], strict=True):
        cleared[start:end] = bytes(end - start)
    return bytes(cleared)


class NodeCapture:
    """The burst observer of a node, whose current incarnation `get_node` returns."""

    def __init__(
        self,
        run_config: RunConfig,
        capture: Capture,
        directory: Path,
        get_node: Callable[[], EmulatedNode],
        is_node_process: bool,
    ) -> None:
        self._plan = run_config.plan
        self._generates_payloads = run_config.payload_mode == "real"
        self._is_paced = run_config.speed is not None  # committed bursts are not repeated
        self._is_synced_later = is_node_process and not self._is_paced  # by `sync_captures`
        self._capture = capture
        self._directory = directory
        self._get_node = get_node
        self._index = get_node().index
        self._links = set(list_captured_links(run_config, self._index))
        self._encoder = BundleEncoder(self._plan, self._index)
        self._files: dict[int, CaptureFile] = {}

    def record_burst(self, link: int, burst: Burst) -> None:
        start, end = self._capture.start, self._capture.end
        if link not in self._links or burst.start >= end or burst.get_start_time(burst.end) < start:
            return
        plan = self._plan
        peer = int(plan.link_destination[link])
        if link not in self._files:
            path = self._directory / get_capture_name(plan, link)
            self._files[link] = CaptureFile(
                path,
                self._index,
                peer,
                is_synced=self._is_paced,
                is_synced_later=self._is_synced_later,
            )
        block = burst.transmission.tail.block
        data = b"" if block is None else self._encode_block(burst.transmission.session, block)
        segments = encode_burst(
            burst, plan.nodes[self._index].number, plan.nodes[peer].number, data
        )
        times = map(burst.get_start_time, range(burst.first, burst.end))
        epoch = plan.start_unix_time
        self._files[link].append_segments(
            (epoch + time, segment)
            for time, segment in zip(times, segments, strict=True)
            if start <= time < end
        )

    def _encode_block(self, session: int, block: Block) -> bytes:
        """Return the bytes of the open export `session`, with zeros for virtual payloads."""
        if block.signal is not None:
            return self._encoder.encode_signal(block.signal)
        layout = BlockLayout(block, self._generates_payloads)
        payloads = memoryview(b"")
        if layout.payload_size:
            payloads = self._get_node().payloads.read_outbound(session, [0, layout.payload_size])
        bounds = [*layout.payload_starts, layout.payload_size]
        bundles: list[bytes] = []
        for index, (entry, header) in enumerate(zip(block.entries, layout.headers, strict=True)):
            remaining = payloads[bounds[index] : bounds[index + 1]]
            for sequence in range(entry.first, entry.first + entry.count):
                length = measure_payloads(header, sequence, 1)
                payload = _clear_gaps(remaining[:length] or bytes(length), entry.gaps)
                remaining = remaining[length:]
                custody_id = block.custody_id + len(bundles)
                bundles.append(
                    self._encoder.encode_bundle(
                        header, sequence, custody_id, entry.depth, entry.gaps, payload
                    )
                )
        return b"".join(bundles)


def capture_node(
    get_node: Callable[[], EmulatedNode],
    run_config: RunConfig,
    directory: Path,
    *,
    is_node_process: bool = True,
) -> None:
    """Write the links of `replay.capture`, if any, that start at one node to `directory`."""
    if run_config.capture is not None and list_captured_links(run_config, get_node().index):
        observer = NodeCapture(run_config, run_config.capture, directory, get_node, is_node_process)
        get_node().burst_observer = observer.record_burst


def capture_simulation(simulation: LocalDriver, run_config: RunConfig, directory: Path) -> None:
    def get_node(position: int) -> EmulatedNode:
        return simulation.nodes[position]

    for position, node in enumerate(simulation.nodes):
        delete_captures(run_config, node.index, directory)
        capture_node(partial(get_node, position), run_config, directory, is_node_process=False)
