import os
import tempfile
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from multiprocessing import get_context
from pathlib import Path
from random import Random

import pytest

from lighttime.emulator.checkpoints.period import PERIOD_VARIABLE
from lighttime.emulator.frame import PayloadPieces
from lighttime.emulator.generated_payloads import NO_LOSS, InboundBytes
from lighttime.emulator.pattern import generate_payloads
from lighttime.emulator.payload_mover import PayloadMover
from lighttime.ledger.schema import LOST_DAMAGED, LOST_UNSENT
from lighttime.protocol.bp.header import Header
from lighttime.scenario.writer import format_scenario, write_files
from tests.support.cluster import Testbed
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario
from verification.exact_recovery import FaultyRun, check_result, compute_expected_result

SIZE = 1_500_000
HEADER = Header(0, 0, 1, 1, 1, 0, 1, 1, 0, 1, 1, total_length=SIZE, offset=0, length=SIZE)


def transfer_bundles():
    """Send the last two of three bundles. The sender damages the first of them."""
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        fds = [stack.enter_context(tempfile.TemporaryFile()).fileno() for _ in range(2)]
        sender, receiver = (
            PayloadMover(fd, directory, node, pytest.fail) for node, fd in enumerate(fds)
        )
        sender.write_bundles(HEADER, 0, 3, 0)
        sender.wait_until_idle()
        os.pwrite(fds[0], b"damage", SIZE + 9)
        inbound = InboundBytes(0)
        for sequence in (1, 2):
            position = sequence * SIZE
            for ranges in ([0, 100, 200, SIZE], [100, 200]):
                pieces = PayloadPieces(SIZE, ranges, False)
                bounds = zip(ranges[::2], ranges[1::2], strict=True)
                sender.send_frame(
                    1, pieces, [(position + start, end - start) for start, end in bounds]
                )
                receiver.receive_frame(pieces, position, inbound)
            receiver.verify_bundles(HEADER, sequence, 1, position, (), inbound)
        receiver.create_barrier().result()
        return list(receiver.regenerations), inbound.loss_cause, os.pread(fds[1], 2 * SIZE, SIZE)


def test_receiver_gets_and_verifies_the_bytes_of_the_senders_file():
    with ProcessPoolExecutor(1, get_context("fork")) as executor:  # the threads end with it
        regenerations, loss_cause, content = executor.submit(transfer_bundles).result()
    assert (regenerations, loss_cause) == ([(SIZE, 0, LOST_DAMAGED)], NO_LOSS)
    assert content == b"".join(generate_payloads(HEADER, 1, 2))


def send_without_a_socket():
    """Return the loss causes of frames sent before the receiver's start, and after it."""
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile() as file:
        errors = []
        sender = PayloadMover(file.fileno(), Path(directory), 0, errors.append)
        frames = [(PayloadPieces(SIZE, [0, SIZE], False), InboundBytes(0)) for _ in range(2)]
        sender.send_frame(1, frames[0][0], [(0, SIZE)])
        receiver = PayloadMover(file.fileno(), Path(directory), 1, pytest.fail)
        Path(directory, "payloads-1.sock").unlink()
        sender.send_frame(1, frames[1][0], [(0, SIZE)])
        for pieces, inbound in frames:
            receiver.receive_frame(pieces, 0, inbound)
        assert list(map(type, errors)) == [FileNotFoundError] * 2
        return [inbound.loss_cause for _, inbound in frames]


def test_nothing_explains_a_connection_failure():
    with ProcessPoolExecutor(1, get_context("fork")) as executor:
        assert executor.submit(send_without_a_socket).result() == [LOST_UNSENT, LOST_UNSENT]


def verify_green_bundles():
    """Damage the first bundle inside its gap, and the second outside."""
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile() as file:
        mover = PayloadMover(file.fileno(), Path(directory), 0, pytest.fail)
        mover.write_bundles(HEADER, 0, 2, 0)
        mover.wait_until_idle()
        for sequence, offset in enumerate([100, 101]):
            os.pwrite(file.fileno(), b"damage", sequence * SIZE + offset)
            inbound = InboundBytes(sequence)
            mover.verify_bundles(HEADER, sequence, 1, sequence * SIZE, (100, 106), inbound)
        mover.wait_until_idle()
        return list(mover.regenerations)


def test_verification_skips_exactly_the_gaps():
    with ProcessPoolExecutor(1, get_context("fork")) as executor:
        assert executor.submit(verify_green_bundles).result() == [(SIZE, 1, LOST_DAMAGED)]


def measure_lead(size):
    """Return the bytes that are still unwritten when the call for `size` bytes returns."""
    header = Header(0, 0, 1, 1, 1, 0, 1, 1, 0, 1, 1, total_length=size, offset=0, length=size)
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile() as file:
        mover = PayloadMover(file.fileno(), Path(directory), 0, pytest.fail)
        mover.write_bundles(header, 0, 1, 0)
        return size - os.fstat(file.fileno()).st_size


def test_events_wait_for_a_bundle_that_exceeds_the_lead():
    with ProcessPoolExecutor(1, get_context("fork")) as executor:
        assert executor.submit(measure_lead, 257_000_000).result() == 0


def test_kills_damage_no_payload_and_change_no_result(tmp_path, monkeypatch):
    contacts = make_bidirectional_contacts("a", "b", 0, 50_000, 1e6, 0.02, 0.01)
    contacts += make_bidirectional_contacts("b", "c", 0, 50_000, 1e6, 40, 0.01)
    flows = [make_flow(*pair, count=1000, size=70_000, interval=40) for pair in ("ac", "ca")]
    scenario = tmp_path / "scenario"
    write_files(scenario, format_scenario(make_scenario(contacts, flows)))
    expected = compute_expected_result(scenario, tmp_path / "expected") | {"payload_mode": "real"}
    monkeypatch.setenv(PERIOD_VARIABLE, "0.02")
    faults = ["kill_neighbors", "kill_during_recovery", "kill_process"]
    with Testbed(tmp_path) as testbed:
        run = FaultyRun(testbed, scenario, 0, Random(0))
        assert run.inject_faults(faults) == faults
        check_result(run, expected)
