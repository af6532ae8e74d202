"""Wall time from SIGKILL of a relay with a large backlog until it serves again.

python -m benchmarks.relay_recovery [--count 1000000] [--kills 3] [WORKLOAD...]

`flow` is one regular flow, and `flows` is 10,000 flows that travel in runs of about 20 bundles.
In `interleaved` those flows are so slow that no two consecutive bundles of a flow are adjacent in a
block or in the payload file. `clients` is live submissions, of which each has its own header, with
random sizes, priorities and lifetimes. In `blocks` each of them arrives in its own block, and in
`local` they are submitted at the relay, so that each has its own extent and checksum. In
`destination` they are also addressed to the relay, which must hand one to a client.
"""

import argparse
import random
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from lighttime.client import Client, Receipt, Submission
from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD
from lighttime.scenario.model import Scenario
from tests.support.cluster import get_node_pids, kill_process, wait_for_status
from tests.support.live_run import PLAN_END, LiveRun, start_live_run
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario


class Workload(NamedTuple):
    flow_count: int = 0  # 0 for client submissions
    duration: int = 0  # plan seconds of the flows
    source: str = "source"
    destination: str = "sink"
    settings: tuple[str, ...] = ()


WORKLOADS = {
    "flow": Workload(1, 100),
    "flows": Workload(10_000, 100),
    "interleaved": Workload(10_000, 3000),
    "clients": Workload(),
    "blocks": Workload(settings=("ltp.block_size=1",)),
    "local": Workload(source="relay"),
    "destination": Workload(source="relay", destination="relay"),
}
PAYLOAD_SIZE = 200
TIMEOUT_S = 900


def build_scenario(workload: Workload, bundle_count: int) -> Scenario:
    """The backlog waits for a late contact to `sink`, while `probe` is always reachable."""
    contacts = make_bidirectional_contacts("source", "relay", 0, PLAN_END, 1e9, 0.01)
    contacts += make_bidirectional_contacts("relay", "probe", 0, PLAN_END, 1e9, 0.01)
    contacts += make_bidirectional_contacts("relay", "sink", PLAN_END - 1000, PLAN_END, 1e9, 0.01)
    count = bundle_count // max(1, workload.flow_count)
    interval = workload.duration / count
    flow = make_flow("source", "sink", size=PAYLOAD_SIZE, count=count, interval=interval)
    flows = [flow] * workload.flow_count
    return make_scenario(contacts, flows, end=PLAN_END, settings=workload.settings)


def open_client(run: LiveRun) -> Client:
    wait_for_status(run.directory, "running")
    return Client(run.directory, timeout=TIMEOUT_S)


def generate_submissions(destination: str, count: int) -> Iterator[Submission]:
    generator = random.Random(0)
    for _ in range(count):
        yield Submission(
            destination,
            bytes(generator.randrange(2 * PAYLOAD_SIZE)),
            priority=generator.choice(["bulk", "normal", "expedited"]),
            lifetime=generator.randrange(PLAN_END, 2 * PLAN_END),
        )


def get_stored_sizes(run: LiveRun) -> list[int]:
    """Return the storage use of the source and the relay."""
    return [node.stored_bytes for node in run.get_status().nodes[:2]]


def fill_relay(run: LiveRun, client: Client, workload: Workload, bundle_count: int) -> int:
    """Wait until only the relay holds the backlog, and return its storage use."""
    payload_size = bundle_count * PAYLOAD_SIZE
    if not workload.flow_count:
        submissions = generate_submissions(workload.destination, bundle_count)
        results = client.submit_stream(workload.source, submissions)
        assert all(isinstance(result, Receipt) for result in results)
        submissions = generate_submissions(workload.destination, bundle_count)
        payload_size = sum(len(item.payload) for item in submissions)
    expected_size = payload_size + bundle_count * BUNDLE_STORAGE_OVERHEAD
    deadline = time.monotonic() + TIMEOUT_S
    while (sizes := get_stored_sizes(run)) != [0, expected_size]:
        assert time.monotonic() < deadline, f"the source and the relay hold {sizes} bytes"
        time.sleep(0.5)
    return expected_size


def kill_relay(run: LiveRun) -> float:
    """Return the monotonic time of the kill."""
    pid = get_node_pids(run.get_status())["relay"]
    start_time = time.monotonic()
    kill_process(pid)
    return start_time


def measure_forwarding(run: LiveRun, client: Client) -> tuple[float, float]:
    """Return the seconds until the relay accepts a submission, and until it has forwarded it."""
    with client.open_receiver("probe") as receiver:
        start_time = kill_relay(run)
        client.submit("relay", "probe", b"")
        accept_seconds = time.monotonic() - start_time
        receiver.acknowledge(receiver.receive(TIMEOUT_S))
        return accept_seconds, time.monotonic() - start_time


def measure_delivery(run: LiveRun, client: Client) -> tuple[float, float]:
    """Return the seconds until the relay accepts a submission, and until it delivers a bundle."""
    start_time = kill_relay(run)
    client.submit("relay", "probe", b"")
    accept_seconds = time.monotonic() - start_time
    with client.open_receiver("relay") as receiver:
        receiver.acknowledge(receiver.receive(TIMEOUT_S))
        return accept_seconds, time.monotonic() - start_time


def report_workload(directory: Path, name: str, bundle_count: int, kill_count: int) -> None:
    workload = WORKLOADS[name]
    measure_recovery = measure_delivery if workload.destination == "relay" else measure_forwarding
    scenario = build_scenario(workload, bundle_count)
    with start_live_run(directory, scenario, speed=60) as run, open_client(run) as client:
        expected_size = fill_relay(run, client, workload, bundle_count)
        for _ in range(kill_count):
            accept_seconds, serve_seconds = measure_recovery(run, client)
            time.sleep(1)
            print(
                f"{name:<11} accepts after {accept_seconds:.2f} s, serves after "
                f"{serve_seconds:.2f} s, "
                f"holds {get_stored_sizes(run)[1]:,} of {expected_size:,} B",
                flush=True,
            )
        run.stop()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", default=list(WORKLOADS), metavar="WORKLOAD")
    parser.add_argument("--count", type=int, default=1_000_000, help="a multiple of 10,000")
    parser.add_argument("--kills", type=int, default=3)
    arguments = parser.parse_args()
    for name in arguments.workloads:
        with tempfile.TemporaryDirectory() as temporary_directory:
            report_workload(Path(temporary_directory), name, arguments.count, arguments.kills)
