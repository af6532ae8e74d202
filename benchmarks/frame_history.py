"""CPU time and log bytes that the frame history of a paced run adds per frame, on Halcyon.

    python benchmarks/frame_history.py [--hours 48] [--payload virtual] [--repeats 3]

The nodes run in this process. Each commits, and acknowledges its cursors, once per plan minute.
"""

import argparse
import time
from dataclasses import replace
from functools import partial

from lighttime.emulator.in_process import Simulation
from lighttime.plan.constants import HOUR, MINUTE
from lighttime.scenario.generators.halcyon import generate_halcyon
from lighttime.scenario.resolve import build_run_config
from lighttime.store.memory import MemoryStore


class CountingStore(MemoryStore):
    record_size = 0

    def commit(self, records, ledger_rows, *, snapshot, wait):
        self.record_size += len(records) + len(ledger_rows)
        return super().commit(records, ledger_rows, snapshot=snapshot, wait=wait)


def measure_replay(run_config, end, has_history):
    """Return the CPU seconds, frames, log bytes, and the most words that a node has stored."""
    simulation = Simulation(run_config, [CountingStore() for _ in run_config.plan.nodes])
    nodes, max_word_count = simulation.nodes, 0
    for node in nodes if has_history else ():
        node.start_frame_history(0)
    start_time = time.process_time()
    for step_time in range(MINUTE, end, MINUTE):
        simulation.run_until(step_time)
        for node in nodes:
            node.committer.write_commit(node.now, True)
            if has_history:
                max_word_count = max(max_word_count, node.frame_history.word_count)
                for link, cursor in node.frame_history.take_written_cursors().items():
                    sender = nodes[run_config.plan.link_source[link]]
                    is_open = partial(sender.is_export_open, node.index)
                    sender.frame_history.discard_processed(node.index, {link: cursor}, is_open)
    seconds = time.process_time() - start_time
    log_size = sum(store.record_size for store in simulation.stores)
    return seconds, simulation._frame_count, log_size, max_word_count


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hours", type=int, default=48)
    parser.add_argument("--payload", default="virtual", choices=["virtual", "real"])
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    config = replace(build_run_config(generate_halcyon()), payload_mode=options.payload)
    for has_history in [False, True] * options.repeats:
        seconds, count, size, word_count = measure_replay(config, options.hours * HOUR, has_history)
        print(
            f"history {has_history!s:5}: {count:,} frames, {seconds / count * 1e6:.1f} us and "
            f"{size / count:.0f} log bytes each; at most {word_count:,} words stored"
        )
