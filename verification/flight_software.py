"""Runs an export in ION or HDTN, with the commands of docs/exports.md, over emulated links.

It sends every submission at its time, and compares each flow's latencies with the tuner's.
The nodes run in new PID, IPC, mount and network namespaces, so no process, shared memory or port
outlives the check. That needs root.
"""

import argparse
import asyncio
import csv
import json
import os
import random
import re
import shutil
import socket
import subprocess
import sys
import time
from collections import Counter
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Final

import numpy as np

from lighttime.emulator.loss import REFERENCE_SEGMENT_SIZE
from lighttime.plan.constants import SECOND
from lighttime.plan.model import Flow, Plan
from lighttime.scenario.loader import load_scenario
from lighttime.tuner.export.model import HOST

MANUAL_PATH: Final = Path(__file__).parents[1] / "docs" / "exports.md"
NAMESPACE_COMMAND: Final = (
    *("unshare", "--pid", "--ipc", "--net", "--mount-proc", "--kill-child", "sh", "-c"),
    *('ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"', "sh"),
)
# In memory: ION rewrites a log file for each segment, which a busy disk slows below the link rate.
WORK_DIRECTORY: Final = Path("/dev/shm/work")
SOCKET_BUFFER_SIZE: Final = 1 << 24
POLL_INTERVAL_S: Final = 0.25
STARTUP_S: Final = 20  # of HDTN's nodes and applications


@dataclass(frozen=True)
class Submission:
    flow: Flow
    sequence_number: int
    pieces: list[bytes]  # one file and bundle each

    @property
    def time_s(self) -> float:
        return self.flow.get_time(self.sequence_number) / SECOND


class Links:
    """UDP relays that apply the plan's contacts, delays and loss rates, and count bytes."""

    def __init__(self, plan: Plan, seed: int) -> None:
        self.plan = plan
        self.epoch_s = float("inf")
        self.sent_bytes: Counter[str] = Counter()  # inside contacts, by hop
        self.gap_bytes: Counter[str] = Counter()
        self._indexes = {node.number: index for index, node in enumerate(plan.nodes)}
        self._random = random.Random(seed)

    def open_relay(self, source_number: int, destination_number: int, port: int) -> int:
        """Return a new port whose datagrams reach `port` through the given hop."""
        relay = socket.socket(type=socket.SOCK_DGRAM)
        relay.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, SOCKET_BUFFER_SIZE)
        relay.bind((HOST, 0))
        hop = self._indexes[source_number], self._indexes[destination_number]
        asyncio.get_running_loop().add_reader(relay, self._forward_datagram, relay, hop, port)
        return int(relay.getsockname()[1])

    def _forward_datagram(self, relay: socket.socket, hop: tuple[int, int], port: int) -> None:
        datagram = relay.recv(1 << 16)
        now, table = (time.time() - self.epoch_s) * SECOND, self.plan.contacts
        (link,) = self.plan.find_links(*hop)
        for row in range(*table.offsets[link : link + 2]):
            if table.start[row] <= now < table.end[row]:
                self.sent_bytes[self.plan.format_hop(*hop)] += len(datagram)
                exponent = len(datagram) / REFERENCE_SEGMENT_SIZE
                if self._random.random() < (1 - table.loss[row]) ** exponent:
                    loop = asyncio.get_running_loop()
                    loop.call_later(table.delay[row] / SECOND, relay.sendto, datagram, (HOST, port))
                return
        self.gap_bytes[self.plan.format_hop(*hop)] += len(datagram)


def redirect_ion_spans(directory: Path, links: Links) -> None:
    for node in links.plan.nodes:
        path = directory / f"node{node.number}" / f"node{node.number}.rc"
        text = path.read_text()
        for command, peer, port in re.findall(r"(a span (\d+) .*:)(\d+)'", text):
            relay_port = links.open_relay(node.number, int(peer), int(port))
            text = text.replace(f"{command}{port}", f"{command}{relay_port}")
        path.write_text(text)


def redirect_hdtn_ducts(directory: Path, links: Links) -> None:
    for path in directory.glob("node*.json"):
        config = json.loads(path.read_text())
        for kind, key in (("induct", "ltpRemoteUdpPort"), ("outduct", "remotePort")):
            for duct in config[f"{kind}sConfig"][f"{kind}Vector"]:
                if duct["convergenceLayer"] == "ltp_over_udp":
                    hop = duct["thisLtpEngineId"], duct["remoteLtpEngineId"]
                    duct[key] = links.open_relay(*hop, duct[key])
        path.write_text(json.dumps(config))


def shift_hdtn_contacts(directory: Path, seconds: int) -> None:
    """Delay the links, but not the applications' contacts, so that those can connect first."""
    numbers = {int(path.stem.removeprefix("node")) for path in directory.glob("node*.json")}
    path = directory / "contacts.json"
    plan = json.loads(path.read_text())
    for contact in plan["contacts"]:
        contact["startTime"] += seconds * (contact["dest"] in numbers)
        contact["endTime"] += seconds
    path.write_text(json.dumps(plan))


async def read_hdtn_epoch(log_path: Path, node_count: int) -> float:
    """Return the time at which the first node loaded its contacts, once all have."""
    for _ in range(STARTUP_S):
        texts = re.findall(r"Epoch Time: +(\S+ [\d:.]+)", log_path.read_text())
        if len(texts) == node_count:
            epoch = datetime.strptime(min(texts), "%Y-%b-%d %H:%M:%S.%f")
            return epoch.replace(tzinfo=UTC).timestamp()
        await asyncio.sleep(1)
    raise TimeoutError(f"HDTN did not start in {STARTUP_S} s:\n{log_path.read_text()}")


def read_manual_commands(target: str) -> list[str]:
    """Return the manual's scripts that start the nodes of `target`, receive and send."""
    section = MANUAL_PATH.read_text().split(f"\n## {target.upper()}\n")[1].split("\n## ")[0]
    return re.findall(r"```sh\n(.*?)```", section, re.DOTALL)


def read_ion_epoch(directory: Path) -> float:
    (text,) = re.findall(r"^@ (.*)", (directory / "contacts.ionrc").read_text(), re.MULTILINE)
    return datetime.strptime(text, "%Y/%m/%d-%H:%M:%S").replace(tzinfo=UTC).timestamp()


def count_socket_overflows() -> int:
    names, values = re.findall(r"^Udp: (.*)", Path("/proc/net/snmp").read_text(), re.MULTILINE)
    return int(values.split()[names.split().index("RcvbufErrors")])


def create_submissions(plan: Plan, rows: dict[str, dict[str, str]], seed: int) -> list[Submission]:
    generator, submissions = random.Random(seed), []
    for flow in plan.flows:
        max_size = int(rows[flow.name]["max_bundle_size"])
        for number in range(flow.count_submissions(plan.end)):
            data = generator.randbytes(flow.get_size(number))
            pieces = [data[start : start + max_size] for start in range(0, len(data), max_size)]
            submissions.append(Submission(flow, number, pieces))
    return sorted(submissions, key=lambda submission: submission.time_s)


def start_script(script: str, directory: Path, **variables: str) -> subprocess.Popen[bytes]:
    environment = os.environ | {"ION_NODE_LIST_DIR": str(directory), "TZ": "UTC"} | variables
    with (WORK_DIRECTORY / "output.log").open("ab") as log:
        command = ["bash", "-c", script]
        return subprocess.Popen(command, cwd=directory, env=environment, stdout=log, stderr=log)


async def run_export(plan: Plan, target: str, links: Links, seed: int) -> list[Submission]:
    directory = WORK_DIRECTORY / "tuned" / target
    with (directory / "flows.csv").open() as file:
        rows = dict(zip((flow.name for flow in plan.flows), csv.DictReader(file), strict=True))
    submissions = create_submissions(plan, rows, seed)
    node_script, receive_script, send_script = read_manual_commands(target)
    if target == "ion":
        redirect_ion_spans(directory, links)
        start_script(node_script, WORK_DIRECTORY).wait()
        links.epoch_s = read_ion_epoch(directory)
    else:
        redirect_hdtn_ducts(directory, links)
        shift_hdtn_contacts(directory, STARTUP_S)
        start_script(node_script, WORK_DIRECTORY)
        epoch_s = await read_hdtn_epoch(WORK_DIRECTORY / "output.log", len(plan.nodes))
        links.epoch_s = epoch_s + STARTUP_S
    for row in {row["destination"]: row for row in rows.values()}.values():
        start_script(receive_script, directory, **row)
    outboxes = {name: directory / f"outbox{index}" for index, name in enumerate(rows)}
    for name, outbox in outboxes.items():
        outbox.mkdir()
        if target == "hdtn":
            start_script(send_script, directory, **rows[name], outbox=str(outbox))
    if time.time() > links.epoch_s:
        raise TimeoutError("the nodes started after the plan's epoch")
    for index, submission in enumerate(submissions):
        await asyncio.sleep(links.epoch_s + submission.time_s - time.time())
        for offset, piece in enumerate(submission.pieces):
            path = outboxes[submission.flow.name] / f"{index}-{offset}.dat"
            (directory / path.name).write_bytes(piece)
            (directory / path.name).rename(path)  # HDTN must not see a partial file
            if target == "ion":
                row = rows[submission.flow.name]
                await asyncio.to_thread(
                    start_script(send_script, directory, **row, file=str(path)).wait
                )
    await asyncio.sleep(links.epoch_s + plan.end / SECOND - time.time())
    return submissions


def read_predictions(tuned_directory: Path) -> dict[str, float]:
    """Return each class's worst latency in the validation and the confirming run, in seconds."""
    result = json.loads((tuned_directory / "tuning.json").read_text())
    if not result["confirmation"]:
        return {}
    latencies = [
        (item["name"], item["max_latency"] / SECOND)
        for outcome in result["validation"]["outcomes"]
        for item in outcome["classes"]
    ]
    flows = result["confirmation"]["summary"]["flows"]
    latencies += [(flow["name"], flow["max_latency_s"] or 0) for flow in flows]
    return dict(sorted(latencies))


def report_deliveries(
    submissions: list[Submission], arrivals: dict[bytes, float], predictions: dict[str, float]
) -> bool:
    """Print each class's deliveries, and return whether all were intact and on time."""
    miss_count = 0
    for name in dict.fromkeys(item.flow.class_name for item in submissions):
        members = [item for item in submissions if item.flow.class_name == name]
        latencies, on_time_count = [], 0
        for item in members:
            if all(piece in arrivals for piece in item.pieces):
                latencies.append(max(arrivals[piece] for piece in item.pieces) - item.time_s)
                deadline = item.flow.get_deadlines(np.array([item.sequence_number])).item()
                on_time_count += latencies[-1] <= deadline / SECOND
        miss_count += len(members) - on_time_count
        print(
            f"{name}: {len(latencies)} of {len(members)} intact, {on_time_count} on time; "
            f"latency {min(latencies, default=0):.1f} to {max(latencies, default=0):.1f} s"
            + (f", predicted at most {predictions[name]:.1f} s" if name in predictions else "")
        )
    return not miss_count


async def record_arrivals(directory: Path, times: dict[Path, float]) -> None:
    """Add the time at which each received file appears; file times ignore `--speed`."""
    while True:
        now = time.time()
        for path in directory.glob("received-*/*"):
            times.setdefault(path, now)
        await asyncio.sleep(POLL_INTERVAL_S)


async def check_export(plan: Plan, tuned_directory: Path, target: str, seed: int) -> bool:
    """Print what was delivered and sent, and return whether everything arrived on time."""
    directory = WORK_DIRECTORY / "tuned" / target
    shutil.copytree(tuned_directory / target, directory)
    links = Links(plan, seed)
    times: dict[Path, float] = {}
    recorder = asyncio.create_task(record_arrivals(directory, times))
    submissions = await run_export(plan, target, links, seed)
    recorder.cancel()
    # In reverse, so that the first of several equal files counts.
    arrivals = {path.read_bytes(): times[path] - links.epoch_s for path in reversed(times)}
    has_passed = report_deliveries(submissions, arrivals, read_predictions(tuned_directory))
    print(f"{len(times) - len(arrivals)} duplicates")
    for hop, size in sorted(links.sent_bytes.items()):
        print(f"{hop}: {size:,} bytes in contacts, {links.gap_bytes[hop]:,} outside")
    print(f"{count_socket_overflows():,} datagrams overflowed a receive buffer of this machine")
    return has_passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("tuned", type=Path, help="the output directory of `lighttime tune`")
    parser.add_argument("target", choices=("ion", "hdtn"))
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--speed", type=int, default=1, help="ION's clock factor; needs faketime")
    parser.add_argument("--keep", type=Path, help="a new directory for the nodes' files and logs")
    arguments = parser.parse_args()
    if arguments.speed > 1 and arguments.target == "hdtn":
        parser.error("--speed is only for ION: HDTN stops accepting bundles under faketime")
    if "LIGHTTIME_IN_NAMESPACE" not in os.environ:
        clock = ["faketime", "-f", f"+0 x{arguments.speed}"] * (arguments.speed > 1)
        command = [*NAMESPACE_COMMAND, *clock, sys.executable, *sys.orig_argv[1:]]
        return subprocess.call(command, env=os.environ | {"LIGHTTIME_IN_NAMESPACE": "1"})
    plan = load_scenario(arguments.scenario).plan
    has_passed = asyncio.run(check_export(plan, arguments.tuned, arguments.target, arguments.seed))
    if arguments.keep:
        shutil.copytree(WORK_DIRECTORY, arguments.keep)
    return int(not has_passed)


if __name__ == "__main__":
    sys.exit(main())
