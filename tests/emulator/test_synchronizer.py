from lighttime.emulator.frame import Frame, carries_signal
from lighttime.emulator.node import EmulatedNode
from lighttime.emulator.peer_link import MAX_COALESCED_SIZE
from lighttime.emulator.peer_message import GREETING, Message, decode_message, encode_message
from lighttime.emulator.synchronizer import Synchronizer
from lighttime.ledger import schema
from lighttime.plan.constants import BULK, CONTROL, SECOND
from lighttime.protocol.custody.signaling import EARLY_COMMIT_LEAD
from lighttime.protocol.ltp.messages import Batch
from lighttime.store.memory import MemoryStore
from tests.support.records import RecordedRun
from tests.support.scenarios import both_ways, make_flow, make_run_config


class Sender:
    """A synchronizer with one neighbor, and the mesh that records its messages."""

    def __init__(self, delay, flows=()):
        run_config = make_run_config(both_ways("a", "b", 0, 100_000, 1e6, delay), flows)
        self.latency = (delay + 1) * SECOND
        self.node = EmulatedNode(run_config, 0, MemoryStore())
        self.sync = Synchronizer(run_config, self.node, None, self.write_commit)
        self.sync.mesh = self
        self.messages = []
        self.sync.on_connect(1)
        self.advance_clock(0)

    def write_commit(self):
        self.node.committer.write_commit(0, False)

    def send(self, _peer, header, *_payloads):
        message, _ = decode_message(memoryview(header))
        self.horizon = message.horizon
        if message.frames:
            self.messages.append(message)

    def receive_greeting(self, seconds):
        greeting = Message(seconds * SECOND, GREETING, [])
        self.sync.on_message(1, memoryview(encode_message(greeting)))

    def advance_clock(self, seconds):
        self.sync.publish(seconds * SECOND, seconds * SECOND)

    def emit_frame(self, seconds, priority=BULK, size=1):
        batch = Batch(1, priority, 0, [0, size], None)
        frame = Frame(seconds * SECOND + self.latency, 0, 0, 0, 0, 0, size, batch)
        self.node.outbox.append((1, frame, memoryview(bytes(size))))
        self.sync.collect_frames()
        self.advance_clock(seconds)


def test_frames_on_a_long_delay_link_share_the_message_of_the_next_horizon():
    sender = Sender(delay=900)
    for seconds in (10, 20, 30):
        sender.emit_frame(seconds)
    assert not sender.messages
    sender.advance_clock(500)
    (message,) = sender.messages
    assert len(message.frames) == 3
    assert message.horizon == 500 * SECOND + sender.latency


def test_large_frames_do_not_wait_for_a_horizon():
    sender = Sender(delay=900)
    sender.emit_frame(10, size=MAX_COALESCED_SIZE)
    assert len(sender.messages) == 1


def test_waiting_frames_are_not_sent_to_the_next_incarnation_of_the_peer():
    sender = Sender(delay=900)
    sender.emit_frame(10)
    sender.sync.on_disconnect(1)
    sender.sync.on_connect(1)
    sender.advance_clock(500)
    assert not sender.messages


def test_lower_greeting_of_a_restarted_peer_does_not_break_a_promised_horizon():
    sender = Sender(delay=900, flows=[make_flow("a", "b")])
    sender.receive_greeting(3000)
    sender.sync.on_disconnect(1)
    sender.sync.on_connect(1)
    sender.advance_clock(0)
    assert sender.horizon == 3000 * SECOND
    sender.receive_greeting(2000)
    while not sender.node.outbox:
        sender.node.run_event(sender.node.get_next_time())
    _, frame, _ = sender.node.outbox[0]
    assert frame.time >= sender.horizon


def test_only_a_custody_signal_waits_for_the_commit_of_an_acceptance():
    sender = Sender(delay=1)
    committer = sender.node.committer
    sender.node.agent.commit_now()
    sender.emit_frame(10)
    sender.emit_frame(20, CONTROL)
    sender.sync.release_messages(committer.signal_ticket - 1)
    assert len(sender.messages) == 1
    sender.sync.release_messages(committer.signal_ticket)
    assert [carries_signal(message.frames[0]) for message in sender.messages] == [False, True]


def test_acceptances_on_a_low_delay_link_are_committed_before_the_signal_is_due():
    flows = [make_flow("a", "b", start=1)]
    run = RecordedRun(make_run_config(both_ways("a", "b", 0, 10_000), flows))
    (signal,) = run.select_records(schema.SIGNAL, node="b")
    assert run.select_records(schema.COMMIT, node="b", time=signal.time - EARLY_COMMIT_LEAD)
    assert not run.select_records(schema.COMMIT, node="b", time=signal.time)
