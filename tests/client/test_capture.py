"""Captures are decoded by scapy, pyd3tn and tshark, which share no code with the encoders."""

from collections import Counter, defaultdict
from dataclasses import replace
from itertools import pairwise
from random import Random

import cbor2
import pytest
from msgspec import structs
from pyd3tn.bundle7 import BlockType, Bundle, BundleProcFlag
from scapy.contrib.ltp import LTP
from scapy.utils import RawPcapReader

from lighttime.emulator.capture.pcap_file import CaptureFile
from lighttime.emulator.capture.recorder import capture_simulation
from lighttime.emulator.capture.selection import select_capture
from lighttime.emulator.in_process import Simulation, run_in_process
from lighttime.emulator.pattern import get_payload_pattern
from lighttime.ledger.schema import TRANSMIT
from lighttime.plan.errors import InputError
from lighttime.protocol.bp.decoder import decode_bundle
from lighttime.protocol.bp.encoder import BLOCK_GREEN_GAPS
from tests.support.live_run import run_tshark
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)
from tests.support.small_networks import make_random_run_config

IP_AND_UDP_HEADER_SIZE = 28
# tshark 4.0 expects a byte that RFC 5326 does not give to cancellation acknowledgements.
WITHOUT_CANCEL_ACKS = ("-Y", "udp.payload[0] != 0d && udp.payload[0] != 0f")
PLAN_START_UNIX_SECONDS = 1_893_456_000


def make_varied_run_config(green_size=6000, checkpoint_interval=4):
    """Return a replay with fragments, green parts, repairs, expiry and both cancellations."""
    return make_run_config(
        [
            *make_bidirectional_contacts("rover", "relay", 0, 3000, 1e6, 1, 0.05),
            *make_bidirectional_contacts("rover", "lander", 100, 3000),
            *make_bidirectional_contacts("relay", "earth", 0, 3000, 1e6, 20, 0.05),
        ],
        [
            make_flow("rover", "earth", count=10, size=300),
            make_flow("rover", "earth", count=2, size=25_000),
            make_flow("rover", "earth", count=2, size=9000, green_size=green_size),
            make_flow("rover", "earth", size=25_000, lifetime=5, report_to="earth"),
            make_flow("lander", "unreachable", size=28_000),
            make_flow("rover", "lander", size=5000),
            make_flow("rover", "relay", start=1500),
        ],
        faults=[make_fault("relay", "rover", 1490, 1800)],
        storage={"lander": 30_000},
        settings=[
            "max_bundle_size=10 kB",
            f"ltp.checkpoint_interval={checkpoint_interval}",
            "ltp.max_retries=2",
        ],
    )


def capture_run(run_config, directory, selectors=("all",), *times):
    run_config = select_capture(run_config, selectors, *times)
    simulation = Simulation(run_config)
    capture_simulation(simulation, run_config, directory)
    simulation.run_until(run_config.plan.end)
    return simulation.close()


def read_segments(directory):
    """Return (plan seconds, encoded segment) for all packets of all files."""
    segments = []
    for path in sorted(directory.glob("*.pcap")):
        with RawPcapReader(str(path)) as reader:
            for packet, record in reader:
                time = record.sec - PLAN_START_UNIX_SECONDS + record.usec / 1e9
                segments.append((time, packet[IP_AND_UDP_HEADER_SIZE:]))
    return segments


def reassemble_bundles(directory):
    """Return the encoded bundles of all blocks that were radiated to their end."""
    blocks = defaultdict(bytearray)
    bundles = []
    for _, data in read_segments(directory):
        segment = LTP(data)
        if segment.flags < 8:
            block = blocks[segment.SessionOriginator, segment.SessionNumber]
            offset, length = segment.DATA_PayloadOffset, segment.DATA_PayloadLength
            block[offset : offset + length] = data[-length:]
            remaining = bytes(block) if segment.flags in (3, 7) else b""
            while remaining:
                # A bundle is an indefinite-length array, which has a terminating byte.
                size = len(cbor2.dumps(cbor2.loads(remaining))) + 1
                bundles.append(remaining[:size])
                remaining = remaining[size:]
    return bundles


@pytest.fixture(autouse=True)
def allow_unknown_block_types(monkeypatch):
    """pyd3tn's enumeration has only the block types of RFC 9171, and rejects all others."""
    monkeypatch.setattr(BlockType, "_missing_", classmethod(int.__new__))


@pytest.fixture(scope="module")
def capture_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("pcap")
    assert capture_run(make_varied_run_config(), directory) == run_in_process(
        make_varied_run_config()
    )
    return directory


def test_scapy_parses_every_segment_type(capture_directory):
    types = set()
    for _, data in read_segments(capture_directory):
        segment = LTP(data)
        types.add(segment.flags)
        assert not segment.payload
        segment.clear_cache()
        assert bytes(segment) == data
        for claim in segment.ReportReceptionClaims or []:
            scope_size = segment.ReportUpperBound - segment.ReportLowerBound
            assert 0 < claim.ReceptionClaimLength <= scope_size - claim.ReceptionClaimOffset
    assert types == {0, 1, 2, 3, 4, 7, 8, 9, 12, 13, 14, 15}


def test_pyd3tn_parses_bundles_signals_and_reports(capture_directory):
    kinds = Counter()
    for data in set(reassemble_bundles(capture_directory)):
        bundle = Bundle.parse(data)
        payload = bundle.payload_block.data
        for block in bundle:
            assert not block.crc_type or block.crc_provided == block.calculate_crc()
        assert decode_bundle(memoryview(data)).payload == payload
        if bundle.primary_block.bundle_proc_flags & BundleProcFlag.ADMINISTRATIVE_RECORD:
            kinds["report" if Bundle.parse_administrative_record(payload) else "signal"] += 1
        else:
            assert str(bundle.primary_block.source).startswith("ipn:1.")
            green_blocks = [
                block for block in bundle.blocks if block.block_type == BLOCK_GREEN_GAPS
            ]
            gaps = cbor2.loads(green_blocks[0].data)[1:] if green_blocks else []
            for index, (start, end) in enumerate(pairwise([0, *gaps, len(payload)])):
                assert payload[start:end] in (
                    bytes(end - start) if index % 2 else get_payload_pattern()
                )
            kinds["fragment" if bundle.is_fragmented else "whole"] += 1
    assert set(kinds) == {"report", "signal", "fragment", "whole"}


@pytest.mark.parametrize("numbers", [(23, 24, 3), (70_000, 2, 3)])
def test_relay_with_another_number_width_sends_whole_bundles(tmp_path, numbers):
    contacts = [
        *make_bidirectional_contacts("rover", "relay", 0, 300),
        *make_bidirectional_contacts("relay", "earth", 0, 300),
    ]
    run_config = make_run_config(contacts, [make_flow("rover", "earth", count=5, size=300)])
    nodes = [
        structs.replace(node, number=number)
        for node, number in zip(run_config.plan.nodes, numbers, strict=True)
    ]
    capture_run(replace(run_config, plan=replace(run_config.plan, nodes=nodes)), tmp_path)
    payloads = [Bundle.parse(data).payload_block.data for data in reassemble_bundles(tmp_path)]
    assert [len(payload) for payload in payloads].count(300) == 10


def test_report_about_a_fragment_has_its_offset_and_length(capture_directory):
    bundles = map(cbor2.loads, set(reassemble_bundles(capture_directory)))
    flag = BundleProcFlag.ADMINISTRATIVE_RECORD
    records = [cbor2.loads(blocks[-1][4]) for blocks in bundles if blocks[0][1] & flag]
    fragments = {tuple(content[4:]) for record_type, content in records if record_type == 1}
    size = 3494  # eight fragments fit in the smallest storage budget
    assert fragments == {(start, min(size, 25_000 - start)) for start in range(0, 25_000, size)}


def test_block_with_the_replication_flag_is_in_every_fragment(tmp_path):
    flow = make_flow("a", "b", size=3000, green_size=500)
    run_config = make_run_config(
        make_bidirectional_contacts("a", "b", 0, 900), [flow], settings=["max_bundle_size=1 kB"]
    )
    capture_run(run_config, tmp_path, ["a->b"])
    block_types = [
        [block[0] for block in cbor2.loads(data)[1:] if block[2] & 1]
        for data in reassemble_bundles(tmp_path)
    ]
    assert block_types == [[205, 193, 200]] * 3


def test_series_is_captured_as_its_fragments(tmp_path):
    flow = make_flow("a", "b", submissions=[(0, 100), (1, 400_000)])
    settings = ["max_bundle_size=70 kB", "routing.planner=none"]
    capture_run(
        make_run_config(make_bidirectional_contacts("a", "b", 0, 900), [flow], settings=settings),
        tmp_path,
    )
    bundles = map(cbor2.loads, reassemble_bundles(tmp_path))
    fragments = [blocks for blocks in bundles if blocks[0][1] & BundleProcFlag.IS_FRAGMENT]
    assert [blocks[0][8] for blocks in fragments] == list(range(0, 400_000, 70_000))
    assert len({tuple(blocks[0][6]) for blocks in fragments}) == 1
    assert b"".join(blocks[-1][4] for blocks in fragments) == get_payload_pattern()[400_000:800_000]


def test_only_unfragmented_bundles_have_the_ccsds_custody_block(tmp_path):
    flows = [make_flow("a", "b", size=3000), make_flow("a", "b", size=500, name="small")]
    run_config = make_run_config(
        make_bidirectional_contacts("a", "b", 0, 900), flows, settings=["max_bundle_size=1 kB"]
    )
    capture_run(run_config, tmp_path, ["a->b"])
    bundles = map(cbor2.loads, reassemble_bundles(tmp_path))
    kinds = {(blocks[0][1] & BundleProcFlag.IS_FRAGMENT, blocks[1][0]) for blocks in bundles}
    assert kinds == {(0, 13), (BundleProcFlag.IS_FRAGMENT, 205)}


@pytest.mark.parametrize("epoch_ms", [0, (1 << 32) - 1000])
def test_early_epoch_gives_valid_bundles(tmp_path, epoch_ms):
    flow = make_flow("a", "b", count=3, interval=60)
    run_config = make_run_config(make_bidirectional_contacts("a", "b", 200, 900), [flow])
    capture_run(
        replace(run_config, plan=replace(run_config.plan, epoch_ms=epoch_ms)), tmp_path, ["a->b"]
    )
    # Creation time 0 would require a bundle age block.
    assert [cbor2.loads(data)[0][6][0] > 0 for data in reassemble_bundles(tmp_path)] == [True] * 3


def test_tshark_decodes_the_segments(capture_directory):
    # tshark 4.0 takes each checkpoint for the end of its block, and would truncate the bundles.
    for path in capture_directory.glob("*.pcap"):
        packets = run_tshark(path, ["ltp.type"], "--disable-protocol", "bpv7", *WITHOUT_CANCEL_ACKS)
        with RawPcapReader(str(path)) as reader:
            types = [packet[IP_AND_UDP_HEADER_SIZE] for packet, _ in reader]
        assert packets == [[f"0x{value:02x}"] for value in types if value not in (13, 15)]


def test_tshark_decodes_the_bundles_of_red_blocks(tmp_path):
    capture_run(make_varied_run_config(green_size=0, checkpoint_interval=0), tmp_path, ["relay"])
    for path in tmp_path.glob("*.pcap"):
        packets = run_tshark(
            path, ["frame.protocols"], "-o", "ip.check_checksum:TRUE", *WITHOUT_CANCEL_ACKS
        )
        assert all(":udp:ltp" in protocols for (protocols,) in packets)
        assert any(":bpv7" in protocols for (protocols,) in packets)


@pytest.mark.parametrize("seed", range(4))
def test_encoded_sizes_equal_the_sizes_charged_as_airtime(tmp_path, seed):
    run_config = make_random_run_config(Random(seed), payload_mode=("real", "virtual")[seed % 2])
    capture_run(run_config, tmp_path)
    run = RecordedRun(run_config)
    sizes = [len(data) for _, data in read_segments(tmp_path)]
    assert len(sizes) == run.sum_field(TRANSMIT, "segment_count")
    assert sum(sizes) == run.sum_field(TRANSMIT, "size")


def test_capture_is_limited_to_the_chosen_links_and_times(tmp_path):
    run_config = make_run_config(
        make_bidirectional_contacts("rover", "relay", 0, 1000),
        [make_flow("rover", "relay", count=10, interval=60)],
        payload_mode="virtual",
    )
    capture_run(run_config, tmp_path, ["rover->relay"], "100 s", "5 min")
    assert [path.name for path in tmp_path.iterdir()] == ["rover,relay.pcap"]
    assert all(100 <= time < 300 for time, _ in read_segments(tmp_path))
    payloads = [Bundle.parse(data).payload_block.data for data in reassemble_bundles(tmp_path)]
    assert payloads == [bytes(1000)] * 3


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ((["rover,earth"],), "no such link"),
        ((["rovr"],), "unknown node"),
        ((["rover,relay,earth"],), "expected all"),
        ((["all"], "2 min", "1 min"), "must precede"),
        (([], "1 min"), "require --pcap"),
    ],
)
def test_invalid_selection_is_rejected(arguments, message):
    with pytest.raises(InputError, match=message):
        select_capture(make_varied_run_config(), *arguments)


@pytest.mark.parametrize("lost_size", [1, 40])
def test_restarted_writer_removes_a_partial_record(tmp_path, lost_size):
    path = tmp_path / "link.pcap"
    CaptureFile(path, 0, 1).append_segments([(0, b"first"), (1, b"second")])
    path.write_bytes(path.read_bytes()[:-lost_size])
    CaptureFile(path, 0, 1).append_segments([(2, b"third")])
    assert [data for _, data in read_segments(tmp_path)] == [b"first", b"third"]


@pytest.mark.parametrize("has_record", [False, True])
def test_restarted_writer_removes_the_zeros_of_a_power_loss(tmp_path, has_record):
    path = tmp_path / "link.pcap"
    CaptureFile(path, 0, 1).append_segments([(0, b"first")])
    path.write_bytes(path.read_bytes() * has_record + bytes(4096))
    CaptureFile(path, 0, 1).append_segments([(2, b"third")])
    assert [data for _, data in read_segments(tmp_path)] == [b"first"] * has_record + [b"third"]


def test_listed_submissions_that_share_a_header_have_their_own_size_time_and_payload(tmp_path):
    rows = [(1, 23), (2, 24), (3, 1500), (5, 255), (8, 256)]
    flows = [make_flow("a", "b", submissions=rows)]
    capture_run(
        make_run_config(make_bidirectional_contacts("a", "b", 10, 100), flows), tmp_path, ["a->b"]
    )
    bundles = [Bundle.parse(data) for data in reassemble_bundles(tmp_path)][: len(rows)]
    payloads = [bundle.payload_block.data for bundle in bundles]
    assert [len(payload) for payload in payloads] == [size for _, size in rows]
    assert b"".join(payloads) in get_payload_pattern() * 2
    times = [bundle.primary_block.creation_time.time.timestamp() for bundle in bundles]
    assert [round(time - times[0]) + 1 for time in times] == [time for time, _ in rows]
