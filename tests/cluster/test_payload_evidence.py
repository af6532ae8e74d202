"""Node processes really move and sync their payloads, and the audit fails if they move none."""

import os
import shutil
import subprocess
import sys

import pytest

from lighttime.client import Client
from lighttime.emulator.pattern import get_payload_pattern
from lighttime.ledger import schema
from lighttime.ledger.columns import view_rows
from lighttime.ledger.reader import open_ledger
from lighttime.scenario.writer import format_scenario, write_files
from lighttime.store.ledger_archive import read_ledger_chunks
from tests.support.cluster import TIMEOUT_S, read_summary
from tests.support.live_run import LiveRun, make_chain_scenario
from tests.support.scenarios import make_flow

SIZE = 20_000
NODE_NAMES = ("rover", "relay", "earth")
MOVER_IMPORT = "from lighttime.emulator.payload_mover import PayloadMover\n"
SEND_NOTHING = "PayloadMover.send_frame = lambda *_: []"
STORE_ZEROS = """
import numpy
from lighttime.emulator.payload_kernel import WRITE_RECEIVED
add_call, zeros = PayloadMover._add_call, numpy.zeros(1 << 20, numpy.uint8)
def store_zeros(mover, kind, fd, address, *arguments):
    add_call(mover, kind, fd, zeros.ctypes.data if kind == WRITE_RECEIVED else address, *arguments)
PayloadMover._add_call = store_zeros
"""
# Kills node 0 once, after the first checkpoint and before any transmission, which restarts all.
RESTART_NODES = """
import os, pathlib, signal
from lighttime.emulator import payload_mover, payload_streams
from lighttime.emulator.sync.frame_message import MessageHeader
from lighttime.emulator.sync.frame_relay import HostLink
from lighttime.emulator.sync.outbox import Outbox
from lighttime.emulator.sync.table import CHECKPOINT_NUMBER
from lighttime.emulator.unpaced_loop import UnpacedLoop
os.environ["LIGHTTIME_CHECKPOINT_SECONDS"] = "0.02"
marker, is_blocked = pathlib.Path(__file__).parent / "killed", UnpacedLoop._is_blocked
def await_checkpoint(loop):
    sync = loop._sync
    if sync.node.index == 0 and not marker.exists() and sync.node.get_next_time() >= 100 * 10**9:
        if sync.clock.header[CHECKPOINT_NUMBER] and not loop._table.has_halted():
            marker.touch()
            os.kill(os.getpid(), signal.SIGKILL)
        return True
    return is_blocked(loop)
UnpacedLoop._is_blocked = await_checkpoint
run_events = UnpacedLoop._run_events
def run_first_events(loop):
    clock = loop._sync.clock
    safe_time = clock.safe_time
    if not marker.exists() and loop._sync.node.get_next_time() < 100 * 10**9:
        clock.safe_time = min(safe_time, 100 * 10**9)
    event_time = run_events(loop)
    clock.safe_time = safe_time
    return event_time
UnpacedLoop._run_events = run_first_events
"""
SEND_DESCRIPTORS = """
payload_mover.MAX_NODE_COUNT = 0
send_message = Outbox.send_message
Outbox.send_message = lambda outbox, receiver, time, parts: send_message(
    outbox, receiver, time, (MessageHeader(memoryview(parts[0])).descriptor,)
)
"""
FORWARD_DESCRIPTORS = """
add_to_batch = HostLink.add_to_batch
HostLink.add_to_batch = lambda link, data: add_to_batch(
    link, MessageHeader(memoryview(data)).descriptor
)
"""
FORGET_STREAMS = "payload_streams.StreamListener.find_stream = lambda *_: None"
BREAK_STREAMS = "payload_streams.run_calls = lambda *_: -1"
# `is_first_call` returns True once in a run, even if its processes restart.
SINGLE_FAULT = """
import errno, os, pathlib, socket
from lighttime.emulator import payload_kernel, payload_mover, payload_streams
from lighttime.transport import local_sockets
def is_first_call():
    try:
        (pathlib.Path(__file__).parent / "injected").touch(exist_ok=False)
    except FileExistsError:
        return False
    return True
"""
DELETE_SOCKET = """
def connect_deleted_socket(path, timeout, connect={module}.connect_socket):
    if is_first_call():
        path.unlink()
    return connect(path, timeout)
{module}.connect_socket = connect_deleted_socket
"""
BREAK_FRAME_SOCKET = """
def send_after_shutdown(connection, parts, send=local_sockets.Connection.send_parts):
    if is_first_call():
        connection._stream.shutdown(socket.SHUT_WR)
    send(connection, parts)
local_sockets._OutboundConnection.send_parts = send_after_shutdown
"""
END_STREAM = """
def send_after_shutdown(stream, send=payload_streams.OutboundStream._send_next_frames):
    if is_first_call():
        stream._socket.shutdown(socket.SHUT_WR)
    return send(stream)
payload_streams.OutboundStream._send_next_frames = send_after_shutdown
"""
FAIL_CALL = """
def write_failing_call(calls, kind, fd, *arguments, write=payload_mover._write_call):
    write(calls, kind, -1 if kind == payload_kernel.{kind} and is_first_call() else fd, *arguments)
payload_mover._write_call = write_failing_call
"""
FAIL_READS = """
from lighttime.store.payload_buffer import PayloadBuffer
payload_mover.MAX_NODE_COUNT = 0
def raise_read_error(*_):
    raise OSError(errno.EIO, "Input/output error")
def read_failing_range(buffer, *arguments, read=PayloadBuffer.read_range):
    saved = os.pread, os.preadv
    if is_first_call():
        os.pread = os.preadv = raise_read_error
    try:
        return read(buffer, *arguments)
    finally:
        os.pread, os.preadv = saved
PayloadBuffer.read_range = read_failing_range
"""
# Keeps in synced/NODE/current what a power loss would leave of each store.
COPY_SYNCED_FILES = """
import os, pathlib
fdatasync = os.fdatasync
def copy_synced_file(descriptor):
    path = pathlib.Path(f"/proc/self/fd/{descriptor}").readlink()
    content = path.read_bytes()
    fdatasync(descriptor)
    if path.parents[2].name == "nodes":
        directory = pathlib.Path(__file__).parent / "synced" / path.parents[1].name / "current"
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "partial").write_bytes(content)
        (directory / "partial").replace(directory / path.name)
os.fdatasync = copy_synced_file
"""


def run_chain(testbed, expected_status, *options):
    scenario = make_chain_scenario(
        end=1000, flows=[make_flow("rover", "earth", size=SIZE, start=100)]
    )
    write_files(testbed.directory / "scenario", format_scenario(scenario))
    arguments = ("run", "scenario", "--out", "run", *options)
    return testbed.run_command(*arguments, expected_status=expected_status)


def assert_synced(testbed, node_name, payload, kind):
    """Check that a power loss would leave `payload` and a record of `kind` at the node."""
    directory = testbed.directory / "synced" / node_name
    assert payload in (directory / "current/payload").read_bytes()
    assert kind in view_rows(b"".join(read_ledger_chunks(directory)))[:, 1]


@pytest.mark.parametrize(
    ("mutation", "check"),
    [(SEND_NOTHING, "delivery.regenerated"), (STORE_ZEROS, "delivery.corrupt")],
    ids=["send nothing", "store zeros"],
)
def test_run_whose_payloads_do_not_move_fails(testbed, customize_python, mutation, check):
    customize_python(MOVER_IMPORT + mutation)
    output = run_chain(testbed, 1)
    assert "Payload bytes were wrong or missing" in output
    assert "Every byte was delivered" not in output
    violations = read_summary(testbed.directory / "run")["violations"]
    assert [(violation["check"], violation["count"]) for violation in violations] == [(check, 2)]


@pytest.mark.parametrize(
    ("mutation", "host_count"),
    [
        pytest.param("", 0, id="no defect"),
        pytest.param(SEND_DESCRIPTORS, 0, id="descriptors to a node"),
        pytest.param(SEND_DESCRIPTORS, 2, id="descriptors through coordinators"),
        pytest.param(FORWARD_DESCRIPTORS, 2, id="forward descriptors"),
        pytest.param(FORGET_STREAMS, 0, id="forget streams"),
    ],
)
def test_restart_explains_no_later_loss(testbed, customize_python, mutation, host_count):
    customize_python(RESTART_NODES + mutation)
    daemons = [testbed.start_daemon(f"host{index}") for index in range(host_count)]
    options = ["--hosts", testbed.write_hosts_file(daemons)] if daemons else []
    run_chain(testbed, 1 if mutation else 0, *options)
    failures = open_ledger(testbed.directory / "run/ledger").read_records(schema.FAILURE)
    assert failures["node"].n_unique() == len(NODE_NAMES)
    violations = read_summary(testbed.directory / "run")["violations"]
    expected_checks = ["delivery.regenerated"] if mutation else []
    assert [violation["check"] for violation in violations] == expected_checks


def test_streams_that_always_fail_end_the_run_with_their_error(testbed, customize_python):
    customize_python(RESTART_NODES + BREAK_STREAMS)
    testbed.expected_exception = "StoreError: sendfile failed"
    output = run_chain(testbed, 1)
    assert "node rover failed 3 times, last with StoreError: sendfile failed" in output
    assert not (testbed.directory / "run/summary.json").exists()


@pytest.mark.parametrize(
    "fault",
    [
        pytest.param(DELETE_SOCKET.format(module="local_sockets"), id="deleted frame socket"),
        pytest.param(DELETE_SOCKET.format(module="payload_streams"), id="deleted payload socket"),
        pytest.param(BREAK_FRAME_SOCKET, id="broken frame socket"),
        pytest.param(END_STREAM, id="incomplete payload stream"),
        pytest.param(FAIL_CALL.format(kind="SEND"), id="failed sendfile"),
        pytest.param(FAIL_CALL.format(kind="COMPARE"), id="failed verification read"),
        pytest.param(FAIL_READS, id="failed read without threads"),
    ],
)
def test_unpaced_run_that_drops_data_rolls_back(testbed, customize_python, fault):
    customize_python(SINGLE_FAULT + fault)
    testbed.expected_exception = "StoreError: (sendfile failed|cannot read the payload)"
    run_chain(testbed, 0, "--require-delivery")
    assert (testbed.directory / "injected").exists()
    testbed.run_command("run", "scenario", "--out", "expected", "--in-process")
    summary, expected = (read_summary(testbed.directory / name) for name in ("run", "expected"))
    assert summary["digest"] == expected["digest"]
    assert set(summary["process_restarts"].values()) == {1}


@pytest.mark.skipif(not shutil.which("strace"), reason="strace injects the errors")
@pytest.mark.parametrize("max_node_count", [0, 32], ids=["without threads", "with threads"])
def test_transient_read_error_in_sendfile_is_retried(testbed, customize_python, max_node_count):
    customize_python(f"{SINGLE_FAULT}payload_mover.MAX_NODE_COUNT = {max_node_count}")
    scenario = make_chain_scenario(end=1000, flows=[make_flow("rover", "earth", size=200_000)])
    write_files(testbed.directory / "scenario", format_scenario(scenario))
    tracer = ["strace", "-f", "--seccomp-bpf", "-o", "trace.txt", "-e", "trace=sendfile"]
    tracer += ["-e", "inject=sendfile:error=EIO:when=1"]
    command = [sys.executable, "-m", "lighttime", "run", "scenario", "--out", "run"]
    environment = os.environ | {"XDG_CONFIG_HOME": str(testbed.directory / "config")}
    subprocess.run(
        [*tracer, *command], cwd=testbed.directory, env=environment, check=True, timeout=TIMEOUT_S
    )
    assert "(INJECTED)" in (testbed.directory / "trace.txt").read_text()
    assert read_summary(testbed.directory / "run")["process_restarts"] == {}


def test_every_hop_of_an_unpaced_run_syncs_its_copy(testbed, customize_python):
    customize_python(COPY_SYNCED_FILES)
    run_chain(testbed, 0)
    for node_name in NODE_NAMES:
        assert_synced(testbed, node_name, get_payload_pattern()[:SIZE], schema.END)


def test_client_bundle_is_synced_before_its_receipt_and_its_delivery(testbed, customize_python):
    customize_python(COPY_SYNCED_FILES)
    run = LiveRun(testbed, make_chain_scenario(), 1000, [])
    payload = get_payload_pattern()[:SIZE]
    with Client(run.directory) as client, client.open_receiver("earth") as receiver:
        client.submit("rover", "earth", payload)
        assert_synced(testbed, "rover", payload, schema.ACCEPT)
        receiver.receive(TIMEOUT_S)
        assert_synced(testbed, "earth", payload, schema.DELIVER)
