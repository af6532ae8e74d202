"""Wall-clock error of the deep-space delays of a paced run, by default of Halcyon.

    python benchmarks/paced_delay.py [--speed 60] [--seconds 180] [--scenario PATH] [--kill]
        [--watch] [--drain-delays 7] [RUN OPTIONS]

This process is the outside observer. It times expedited probes across open deep-space hops with its
own clock, from the call of `submit` to the return of `receive`, and compares that with the planned
light time. The error therefore includes admission, `processing_delay` and all fsyncs. The figures
of the run's own summary follow. `--kill` kills the node with the most CPU time halfway through the
probes, and times a submission to it. `--watch` runs `lighttime watch` meanwhile, and reads its page
as a browser does.

After the last probe, the script receives for `--drain-delays` times the plan's longest light time:
100 s at the defaults if that is 14 minutes. A value of 3 gives the same observer percentiles, but
counts the last retransmitted probes as missing.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from urllib.request import urlopen

import numpy as np
from client_api import COMMAND, start_run

from lighttime.analysis.summary import read_summary
from lighttime.client import Client, StorageFullError
from lighttime.cluster.launch.status import get_run_status
from lighttime.plan.constants import MINUTE, SECOND
from lighttime.scenario.generators.halcyon import generate_halcyon
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.model import Scenario

PROBE_INTERVAL_SECONDS = 0.047
PROBE_SERVICE = 99
# A probe is submitted only if its contact stays open for this much wall time.
CONTACT_GUARD_SECONDS = 0.1
# A probe whose segment the link loses takes at least three light times.
RETRANSMITTED_ERROR = 1.9
# Light times after the last probe: a timeout, a checkpoint's round trip and the repair take five.
DRAIN_DELAY_COUNT = 7


def send_probes(
    client: Client, scenario: Scenario, speed: int, seconds: float
) -> list[tuple[float, float, float]]:
    """Return each probe's submission time, expected delay and submit latency, in wall seconds."""
    plan, contacts = scenario.plan, scenario.actual
    random = Random(0)
    name = plan.nodes[0].name
    plan_seconds = client.submit(name, name, b"").creation_time
    origin = time.monotonic() - plan_seconds / speed
    deep_space_rows = np.flatnonzero(contacts.delay >= MINUTE)
    starts, ends = contacts.start[deep_space_rows], contacts.end[deep_space_rows]
    probes, refused_count = [], 0
    while (elapsed := time.monotonic() - origin) < plan_seconds / speed + seconds:
        rows = deep_space_rows[
            (starts <= elapsed * speed * SECOND)
            & (ends > (elapsed + CONTACT_GUARD_SECONDS) * speed * SECOND)
        ]
        if len(rows):
            row = random.choice(rows.tolist())
            link = contacts.link[row]
            source = plan.nodes[plan.link_source[link]].name
            destination = f"{plan.nodes[plan.link_destination[link]].name}:{PROBE_SERVICE}"
            payload = str(len(probes)).encode()
            start_time = time.monotonic()
            try:
                client.submit(source, destination, payload, priority="expedited")
            except StorageFullError:
                refused_count += 1
            else:
                latency = time.monotonic() - start_time
                probes.append((start_time, contacts.delay[row] / SECOND / speed, latency))
        time.sleep(PROBE_INTERVAL_SECONDS)
    print(f"probes: {len(probes)} accepted, {refused_count} refused by a full node", flush=True)
    return probes


def receive_probes(client: Client, node: str, deadline: float) -> dict[int, float]:
    """Return the arrival time of each probe to `node`, by probe index."""
    arrivals = {}
    with client.open_receiver(f"{node}:{PROBE_SERVICE}") as receiver:
        while (timeout := deadline - time.monotonic()) > 0:
            if bundles := receiver.receive_many(timeout=timeout):
                arrivals.update({int(bundle.payload): time.monotonic() for bundle in bundles})
                receiver.acknowledge(bundles[-1])
    return arrivals


def read_cpu_ticks(pid: int) -> int:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return int(fields[11]) + int(fields[12])


def kill_busiest_node(client: Client, delay_seconds: float) -> None:
    time.sleep(delay_seconds)
    nodes = [node for node in get_run_status(client.run_directory).nodes if node.pid]
    node = max(nodes, key=lambda node: read_cpu_ticks(node.pid))
    os.kill(node.pid, signal.SIGKILL)
    start_time = time.monotonic()
    with contextlib.suppress(StorageFullError):  # a refusal is an answer too
        client.submit(node.name, node.name, b"")
    print(f"{node.name} was killed, and answered after {time.monotonic() - start_time:.2f} s")


def watch_page(run_directory: Path, deadline: float) -> None:
    command = [*COMMAND, "watch", str(run_directory)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            url = process.stdout.readline().split()[1].replace("/?", "/state?")
            start_time, start_ticks = time.monotonic(), read_cpu_ticks(process.pid)
            poll_times, notice_count = set(), 0
            while time.monotonic() < deadline:
                with urlopen(url) as response:
                    state = json.load(response)
                if not poll_times or time.monotonic() - state["age_s"] > max(poll_times) + 0.5:
                    poll_times.add(time.monotonic() - state["age_s"])
                    notice_count += bool(state["view"]["notices"])
                time.sleep(0.25)
            cpu_seconds = (read_cpu_ticks(process.pid) - start_ticks) / os.sysconf("SC_CLK_TCK")
        finally:
            process.terminate()
    periods = np.diff(sorted(poll_times))
    print(
        f"watch: {len(poll_times)} updates, {notice_count} with a notice; period p50 "
        f"{np.median(periods):.2f}, max {periods.max():.2f} s; "
        f"{cpu_seconds / (time.monotonic() - start_time):.0%} of a core"
    )


def print_errors(label: str, count: int, p50: float, p99: float, maximum: float) -> None:
    print(f"{label}: {count} delays, error p50 {p50:.3%}, p99 {p99:.3%}, max {maximum:.3%}")


def report_delays(directory: Path, options: argparse.Namespace, run_options: list[str]) -> None:
    speed, seconds = options.speed, options.seconds
    scenario = load_scenario(options.scenario) if options.scenario else generate_halcyon(0)
    plan = scenario.plan
    links = plan.contacts.link[plan.contacts.delay >= MINUTE]
    nodes = [plan.nodes[index] for index in np.unique(plan.link_destination[links])]
    drain_seconds = options.drain_delays * int(plan.contacts.delay.max()) / SECOND / speed
    print(f"after the start: {seconds:.0f} s of probes, {drain_seconds:.0f} s to drain", flush=True)
    with (
        start_run(directory, scenario, speed, run_options) as client,
        ThreadPoolExecutor(len(nodes) + 2) as pool,
    ):
        deadline = time.monotonic() + seconds + drain_seconds
        futures = [pool.submit(receive_probes, client, node.name, deadline) for node in nodes]
        kill = pool.submit(kill_busiest_node, client, seconds / 2) if options.kill else None
        watch = pool.submit(watch_page, directory / "run", deadline) if options.watch else None
        probes = send_probes(client, scenario, speed, seconds)
        arrivals = [item for future in futures for item in future.result().items()]
        for future in filter(None, (kill, watch)):
            future.result()
    p50, p99, maximum = np.percentile([probe[2] for probe in probes], [50, 99, 100]) * 1000
    print(f"submit latency: p50 {p50:.1f}, p99 {p99:.1f}, max {maximum:.1f} ms")
    errors = np.abs([(end - probes[index][0]) / probes[index][1] - 1 for index, end in arrivals])
    errors = errors[errors < RETRANSMITTED_ERROR]
    print_errors("observer", len(errors), *np.percentile(errors, [50, 99, 100]))
    late_count, missing_count = len(arrivals) - len(errors), len(probes) - len(arrivals)
    print(f"observer: {late_count} more probes were retransmitted, {missing_count} still missing")
    reported = read_summary(directory / "run").wall_delay_error.deep_space_relative
    print_errors("summary", reported.count, reported.p50, reported.p99, reported.max)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--speed", type=int, default=60)
    parser.add_argument("--seconds", type=float, default=180, help="wall time with probes")
    parser.add_argument("--drain-delays", type=float, default=DRAIN_DELAY_COUNT)
    parser.add_argument("--scenario", type=Path)
    parser.add_argument("--kill", action="store_true")
    parser.add_argument("--watch", action="store_true")
    with tempfile.TemporaryDirectory() as temporary_directory:
        report_delays(Path(temporary_directory), *parser.parse_known_args())
