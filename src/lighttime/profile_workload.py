"""The replays from which `setup.py` records a profile for the C compiler."""

from lighttime.emulator.in_process import Simulation
from lighttime.emulator.node import EmulatedNode
from lighttime.emulator.sync.frame_message import MessageHeader, OutboundMessage
from lighttime.plan.constants import HOUR
from lighttime.scenario.generators.halcyon import generate_halcyon
from lighttime.scenario.generators.stress import generate_stress
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config import RunConfig
from lighttime.store.memory import MemoryStore


def replay_with_messages(run_config: RunConfig, end: int) -> None:
    """Encode and decode each frame up to plan time `end`, as node processes do."""
    indexes = range(len(run_config.plan.nodes))
    nodes = [EmulatedNode(run_config, index, MemoryStore()) for index in indexes]
    sequence = 0
    while (node := min(nodes, key=EmulatedNode.get_next_time)).get_next_time() <= end:
        node.run_event(node.get_next_time())
        for peer, frame, data in node.outbox:
            message = OutboundMessage(peer, node.now)
            message.add_frame(frame, data)
            reader = MessageHeader(message.encode_descriptor(node.index, sequence)).create_reader()
            nodes[peer].receive_frame(node.index, reader.read_frame(), None, sequence)
            sequence += 1
        node.outbox = []


def run_workload() -> None:
    """Replay large blocks over long delays, small ones among many nodes, and real payloads."""
    halcyon, stress = generate_halcyon(days=1), generate_stress(nodes=120, days=0.25)
    for run_config, end in [
        (build_run_config(halcyon, payload_mode="virtual"), 30 * HOUR),
        (build_run_config(stress, payload_mode="virtual"), 6 * HOUR),
        (build_run_config(stress, payload_mode="real"), HOUR // 2),
    ]:
        simulation = Simulation(run_config)
        simulation.run_until(end)
        simulation.close()
    replay_with_messages(build_run_config(halcyon, payload_mode="virtual"), 12 * HOUR)


if __name__ == "__main__":
    run_workload()
