"""Frames whose payload bytes stay in the sender's file until the receiver reads them."""

import os
import tempfile
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from lighttime.emulator.node import EmulatedNode
from lighttime.emulator.pattern import generate_payloads
from lighttime.emulator.synchronizer import Synchronizer
from lighttime.store.disk import DiskStore
from lighttime.transport.event_loop import EventLoop
from lighttime.transport.mesh import Mesh, MeshConfig
from tests.support.cluster import wait_until
from tests.support.scenarios import both_ways, make_flow, make_run_config

PAYLOAD_SIZE = 100_000


@pytest.fixture
def loop():
    with closing(EventLoop()) as loop:
        yield loop


@pytest.fixture
def pair(loop):
    """Two connected synchronizers. The first has emitted a block: one segment, then the rest."""
    flow = make_flow("a", "b", size=PAYLOAD_SIZE, start=10)
    run_config = make_run_config(both_ways("a", "b", 0, 1000), [flow])
    with ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        pair = []
        for index in range(2):
            store = resources.enter_context(closing(DiskStore(directory / str(index))))
            sync = Synchronizer(
                run_config, EmulatedNode(run_config, index, store), None, lambda: None
            )
            mesh = Mesh(loop, sync, MeshConfig(index, [1 - index], directory))
            sync.mesh = resources.enter_context(closing(mesh))
            sync.zero_copy_peers = sync.node.payloads.zero_copy_peers = mesh.get_local_peers()
            pair.append(sync)
        wait_until(
            lambda: loop.poll(0) or not any(sync.ungreeted_count for sync in pair),
            "both nodes are connected",
        )
        node = pair[0].node
        while len(node.outbox) < 2:
            node.run_event(node.get_next_time())
        yield pair


def test_extent_is_retired_only_after_its_last_file_range_is_released(pair):
    node = pair[0].node
    (_, frame, first_segment), (_, _, parts) = node.outbox
    (run,) = node.agent.neighbors[1].list_outbound_ranges()
    header = run.holding.header
    data = b"".join(os.pread(part.fd, part.size, part.position) for part in parts)
    assert bytes(first_segment) + data == b"".join(generate_payloads(header, run.first, 1))
    node.payloads.close_export(frame.batch.session)
    node.payloads.release_bundles(header, run.first, 1)
    assert not node.payloads.index.retired_extents
    parts.clear()
    node.payloads.close_export(frame.batch.session + 1)
    assert node.payloads.index.retired_extents == [(0, PAYLOAD_SIZE)]


@pytest.mark.parametrize("is_sender_alive", [True, False])
def test_frame_is_received_only_while_its_sender_is_alive(loop, pair, is_sender_alive):
    sender, receiver = pair
    receiver.node.run_event(0)
    frame_time = sender.node.outbox[0][1].time
    assert sender.collect_frames() == PAYLOAD_SIZE
    sender.publish(frame_time, frame_time)
    assert not sender.mesh.unsent_size
    if not is_sender_alive:
        sender.mesh.close()
    loop.poll(0)
    assert (receiver.node.get_next_time() == frame_time) == is_sender_alive
