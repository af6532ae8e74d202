"""Frames whose payload bytes stay in the sender's file until the receiver reads them."""

import os

import pytest

from lighttime.emulator.pattern import generate_payloads
from tests.support.local_nodes import start_local_nodes
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

PAYLOAD_SIZE = 900_000


@pytest.fixture
def pair():
    """Two synchronizers. The first has emitted a block: one segment, then the rest."""
    flow = make_flow("a", "b", size=PAYLOAD_SIZE, start=10)
    with start_local_nodes(
        make_run_config(make_bidirectional_contacts("a", "b", 0, 1000), [flow])
    ) as host:
        node = host.syncs[0].node
        node.payloads.zero_copy_peers = {1}
        while len(node.outbox) < 2:
            node.run_event(node.get_next_time())
        yield host.syncs[0], host.syncs[1]


def test_extent_is_retired_only_after_its_last_file_range_is_released(pair):
    node = pair[0].node
    (_, frame, first_segment), (_, _, parts) = node.outbox
    (run,) = node.agent.neighbors[1]._eviction.list_ranges()
    header = run.holding.header
    data = b"".join(os.pread(part.fd, part.size, part.position) for part in parts)
    assert bytes(first_segment) + data == b"".join(generate_payloads(header, run.first, 1))
    node.payloads.close_export(frame.batch.session)
    node.payloads.release_bundles(header, run.first, 1)
    assert not node.payloads.index.retired_extents
    parts.clear()
    node.payloads.close_export(frame.batch.session + 1)
    assert node.payloads.index.retired_extents == [(0, PAYLOAD_SIZE)]


def test_receiver_stores_the_bytes_of_a_file_range(pair):
    sender, receiver = pair
    receiver.node.run_event(0)
    frame_time = sender.node.outbox[0][1].time
    assert sender.collect_frames() == PAYLOAD_SIZE
    sender.send_numbered_messages()
    while sender.is_blocked():
        receiver.loop.poll(0)
        sender.loop.poll(0)
    receiver.read_input()
    assert receiver.node.get_next_time() == frame_time
    stored = os.pread(receiver.node.committer.store.flush_payloads(), PAYLOAD_SIZE, 0)
    assert any(stored)
