"""Clients for `fault_simulation --clients`. They call the agent as `ApplicationPort` does."""

from random import Random

from crc32c import crc32c

from lighttime.emulator.in_process import Simulation
from lighttime.emulator.node import EmulatedNode
from lighttime.ledger.schema import CLIENT_STREAM, QUEUED_NEW
from lighttime.plan.constants import SECOND
from lighttime.plan.model import Flow
from lighttime.protocol.bp.header import Header, copy_header, fragment_header, make_stream
from verification.fault_scenarios import FAULT_PHASE_END

SERVICE = 77
MAX_READ_COUNT = 100  # per step; more than a node can store


def replace_header(header: Header, **changes: int) -> Header:
    header = copy_header(header)
    for name, value in changes.items():
        setattr(header, name, value)
    return header


def store_submission(
    node: EmulatedNode, header: Header, sequence: int, fragment_size: int, dispatch_time: int
) -> None:
    """Accept a submission with a random payload."""
    payload = memoryview(Random(sequence).randbytes(header.length))
    fragments = [
        replace_header(fragment, checksum=crc32c(payload[fragment.offset :][: fragment.length]))
        for fragment in fragment_header(header, fragment_size)
    ]
    node.payloads.create_bundles(fragments, sequence, 1, payload)
    for run in node.agent.admission.accept_submissions(fragments, sequence, 1):
        run.move_to(node.agent.schedule_dispatch(dispatch_time, QUEUED_NEW))


def _offer_submission(node: EmulatedNode, flow: Flow, random: Random) -> None:
    """Submit at most `flow.size` bytes to the node of `flow.destination`, if they fit."""
    admission = node.agent.admission
    size = random.choice([flow.size, random.randint(0, flow.size), random.randint(0, 100)])
    lifetime = random.randint(5, FAULT_PHASE_END) * SECOND if random.random() < 0.25 else None
    stream = make_stream(CLIENT_STREAM, node.index, flow.destination.node)
    endpoints = (node.index, SERVICE, flow.destination.node, SERVICE, node.index, SERVICE)
    timing = (node.now, 0, lifetime or node.context.plan.end + SECOND)
    header = Header(stream, *endpoints, flow.priority, *timing, size, 0, size)
    fragments = admission.fragment_submission(header)
    if admission.count_admissible(fragments):
        sequence = admission.allocate_sequence(stream)
        store_submission(node, header, sequence, max(1, fragments[0].length), node.now + 1)


def drive_clients(simulation: Simulation, node: EmulatedNode, random: Random) -> None:
    """Submit, read and acknowledge at random. After the fault phase, only drain the mailbox."""
    node.advance_clock(simulation.now)
    delivery = node.agent.delivery
    is_draining = simulation.now > FAULT_PHASE_END * SECOND
    for _ in range(MAX_READ_COUNT if is_draining else random.choice([0, 0, 2])):
        delivery.move_to_mailbox(SERVICE)
    if is_draining or random.random() < 0.5:
        last_number = delivery.get_mailbox("bundles", SERVICE).get_last_number()
        delivery.acknowledge_bundles(SERVICE, last_number)
    flows = [flow for flow in node.context.plan.flows if flow.source.node == node.index]
    if flows and not is_draining and random.random() < 0.5:
        _offer_submission(node, random.choice(flows), random)
    node.agent.schedule_dispatch(node.now + 1, QUEUED_NEW)  # its event advertises freed storage
    node.commit_if_requested()
    simulation.schedule_node(node.index, node.get_next_time())
