"""The order of a node's events does not depend on how its frames were grouped into messages."""

import pytest

from lighttime.emulator.frame import Frame
from lighttime.emulator.sync.frame_message import OutboundMessage
from lighttime.plan.constants import BULK, HOUR
from lighttime.protocol.ltp.messages import Batch
from lighttime.protocol.range_vectors import create_range
from tests.support.local_nodes import start_local_nodes
from tests.support.scenarios import make_bidirectional_contacts, make_run_config


@pytest.mark.parametrize("groups", [[[0, 1, 2]], [[0], [1, 2]], [[0, 1], [2]]])
def test_tied_frames_keep_the_order_of_emission(groups):
    times = [4 * HOUR, 3 * HOUR, 4 * HOUR]  # the delay has dropped after frame 0
    with start_local_nodes(
        make_run_config(make_bidirectional_contacts("a", "b", 0, 20_000))
    ) as host:
        inbox = host.syncs[1].inbox
        for group in groups:
            message = OutboundMessage(1, 0)
            for index in group:
                batch = Batch(index, BULK, 0, create_range(0, 1), None)
                message.add_frame(Frame(times[index], 0, 0, 0, 0, 0, 1, batch), None)
            inbox.receive_small_message(message.encode_descriptor(0, group[0]))
        while inbox.get_next_time() < 3 * HOUR:
            inbox.node.run_event(inbox.get_next_time())
        sessions = []
        for _ in times:
            inbox.get_next_time()
            sessions.append(inbox.node._inbox.pop_timer().frame.batch.session)
        assert sessions == [1, 0, 2]
