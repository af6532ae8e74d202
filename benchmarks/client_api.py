"""Latency and throughput of the client API and of `send` and `recv`.

python benchmarks/client_api.py latency [--seconds 180] [--kill NODE]
python benchmarks/client_api.py throughput [--workload SIZE COUNT]... [--commands-only]
"""

import argparse
import contextlib
import itertools
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from lighttime.client import Client, Receipt, Submission
from lighttime.cluster.launch.status import get_run_status
from lighttime.plan.constants import DAY, MILLISECOND
from lighttime.plan.model import Node
from lighttime.plan.units import describe_size
from lighttime.scenario.contact_list import Contact, build_contact_list, build_plan
from lighttime.scenario.generators.halcyon import generate_halcyon
from lighttime.scenario.model import Scenario
from lighttime.scenario.writer import format_scenario, write_files

COMMAND = [sys.executable, "-m", "lighttime"]
LATENCY_ROUTES = {"rover1": "station1", "orbiter1": "station1", "station1": "rover1"}
SUBMIT_INTERVAL_SECONDS = 0.02
START_TIMEOUT_SECONDS = 900  # includes `--fast-forward`
MAX_AWAITED_NODE_COUNT = 10
WORKLOADS = [(200, 50_000), (64_000, 4000), (100_000_000, 3)]  # (payload size, count)


@contextlib.contextmanager
def start_run(
    directory: Path, scenario: Scenario, speed: int, run_options: Sequence[str] = ()
) -> Iterator[Client]:
    write_files(directory / "scenario", format_scenario(scenario))
    arguments = ["run", "scenario", "--out", "run", "--speed", str(speed), *run_options]
    process = subprocess.Popen(
        [*COMMAND, *arguments],
        cwd=directory,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    try:
        with Client(directory / "run", timeout=START_TIMEOUT_SECONDS) as client:
            for node in scenario.plan.nodes[:MAX_AWAITED_NODE_COUNT]:
                client.open_receiver(node.name).close()
            yield client
    finally:
        process.terminate()
        output = process.communicate()[0]
    if process.returncode:
        sys.exit(f"the run failed:\n{output}")
    print(*[line for line in output.splitlines() if line.startswith("Paced")])


def measure_latencies(client: Client, source: str, seconds: float) -> list[float]:
    """Submit on a fixed schedule. A latency includes the wait behind a slow predecessor."""
    latencies = []
    start_time = time.monotonic()
    for index in range(int(seconds / SUBMIT_INTERVAL_SECONDS)):
        due_time = start_time + index * SUBMIT_INTERVAL_SECONDS
        time.sleep(max(0, due_time - time.monotonic()))
        client.submit(source, f"{LATENCY_ROUTES[source]}:99", bytes(200))
        latencies.append(time.monotonic() - due_time)
    return latencies


def report_latency(directory: Path, seconds: float, killed_node: str | None) -> None:
    with start_run(directory, generate_halcyon(0), 60) as client, ThreadPoolExecutor() as pool:
        futures = {
            name: pool.submit(measure_latencies, client, name, seconds) for name in LATENCY_ROUTES
        }
        if killed_node:
            time.sleep(seconds / 2)
            pids = {node.name: node.pid for node in get_run_status(client.run_directory).nodes}
            assert pids[killed_node]
            os.kill(pids[killed_node], signal.SIGKILL)
        for name, future in futures.items():
            p50, p99, maximum = np.percentile(future.result(), [50, 99, 100]) * 1000
            print(f"{name:<9} p50 {p50:.2f}, p99 {p99:.2f}, max {maximum:.1f} ms")


def build_chain_scenario() -> Scenario:
    """Return two hops that are so fast in plan time that the machine is the bottleneck."""
    names = ["source", "relay", "sink"]
    hops = [(0, 1), (1, 0), (1, 2), (2, 1)]
    contacts = [Contact(names[a], names[b], 0, 30 * DAY, 10**9, MILLISECOND) for a, b in hops]
    nodes = [Node(name, index + 1) for index, name in enumerate(names)]
    return Scenario("chain", build_plan(nodes, build_contact_list(contacts), [], 30 * DAY))


def transfer_with_api(client: Client, payload: bytes, count: int) -> tuple[float, float]:
    """Return the seconds until all payloads are accepted, and until all are acknowledged."""

    def receive_all() -> None:
        with client.open_receiver("sink") as receiver:
            last_number = receiver.acknowledged_number + count
            while receiver.acknowledged_number < last_number:
                bundles = receiver.receive_many(timeout=60)
                assert all(bundle.payload == payload for bundle in bundles)
                receiver.acknowledge(bundles[-1])

    with ThreadPoolExecutor() as pool:
        start_time = time.monotonic()
        reception = pool.submit(receive_all)
        results = client.submit_many("source", [Submission("sink", payload)] * count)
        submit_seconds = time.monotonic() - start_time
        assert all(isinstance(result, Receipt) for result in results)
        reception.result()
    return submit_seconds, time.monotonic() - start_time


def transfer_with_commands(client: Client, payload: bytes, count: int) -> tuple[float, float]:
    """As `transfer_with_api`, including the start-up of both commands."""
    with tempfile.TemporaryDirectory() as directory:
        names = [str(index) for index in range(count)]
        for name in names:
            Path(directory, name).write_bytes(payload)
        os.sync()
        options = {"cwd": directory, "stdout": subprocess.DEVNULL}
        receive = ["recv", client.run_directory, "--endpoint=sink", "--out=out", f"--count={count}"]
        send = ["send", client.run_directory, "--from=source", "--to=sink", *names]
        start_time = time.monotonic()
        receiver = subprocess.Popen([*COMMAND, *receive], **options)
        subprocess.run([*COMMAND, *send], check=True, **options)
        submit_seconds = time.monotonic() - start_time
        assert receiver.wait() == 0
        total_seconds = time.monotonic() - start_time
        assert all(Path(directory, "out", name).read_bytes() == payload for name in names)
    return submit_seconds, total_seconds


def measure_cpu_times(client: Client) -> np.ndarray:
    """Return the CPU seconds of each node, and of all commands that have exited."""
    pids = [node.pid for node in get_run_status(client.run_directory).nodes]
    fields = [Path(f"/proc/{pid}/stat").read_text().split() for pid in pids]
    times = [(int(row[13]) + int(row[14])) / os.sysconf("SC_CLK_TCK") for row in fields]
    return np.array([*times, *os.times()[2:4]])


def report_throughput(directory: Path, workloads: list[tuple[int, int]], uses_api: bool) -> None:
    transfers = [("API", transfer_with_api)] * uses_api + [("send/recv", transfer_with_commands)]
    with start_run(directory, build_chain_scenario(), 1000) as client:
        for (name, transfer), (size, count) in itertools.product(transfers, workloads):
            start_times = measure_cpu_times(client)
            submit, total = (
                f"{count / seconds:7.0f}/s {count * size / seconds / 1e6:6.1f} MB/s"
                for seconds in transfer(client, np.random.default_rng(0).bytes(size), count)
            )
            cpu_times = np.round(measure_cpu_times(client) - start_times, 1)
            print(
                f"{name:<9} {describe_size(size):>6}  accepted {submit}  end to end {total}  CPU",
                "s: source {}, relay {}, sink {}, commands {} + {} system".format(*cpu_times),
                flush=True,
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["latency", "throughput"])
    parser.add_argument("--seconds", type=float, default=180, help="wall time of the latency run")
    parser.add_argument("--kill", metavar="NODE", help="SIGKILL this Halcyon node halfway")
    parser.add_argument("--workload", type=int, nargs=2, action="append", metavar=("SIZE", "COUNT"))
    parser.add_argument("--commands-only", action="store_true", help="omit the Python API")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        if arguments.measurement == "latency":
            report_latency(Path(temporary_directory), arguments.seconds, arguments.kill)
        else:
            workloads = arguments.workload or WORKLOADS
            report_throughput(Path(temporary_directory), workloads, not arguments.commands_only)
