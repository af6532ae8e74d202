"""Runs an export in ION or HDTN, with the commands of docs/exports.md, over emulated links.

The scenario's first flow must lead from ipn:1.1 to ipn:3.1; all its submissions are sent at the
start. The nodes run in new PID, IPC, mount and network namespaces, so no process, shared memory or
port outlives the check. That needs root.
"""

import argparse
import asyncio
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
from datetime import UTC, datetime
from pathlib import Path
from typing import Final

from lighttime.emulator.loss import REFERENCE_SEGMENT_SIZE
from lighttime.plan.constants import SECOND
from lighttime.plan.model import Plan
from lighttime.scenario.loader import load_scenario
from lighttime.tuner.export.model import HOST

MANUAL_PATH: Final = Path(__file__).parents[1] / "docs" / "exports.md"
RECEIVED_PATTERNS: Final = {"ion": "node3/testfile*", "hdtn": "received/**/product*"}
NAMESPACE_COMMAND: Final = (
    *("unshare", "--pid", "--ipc", "--net", "--mount-proc", "--kill-child", "sh", "-c"),
    *('ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"', "sh"),
)
# In memory: ION rewrites a log file for each segment, which a busy disk slows below the link rate.
WORK_DIRECTORY: Final = Path("/dev/shm/work")
SOCKET_BUFFER_SIZE: Final = 1 << 24
HDTN_STARTUP_S: Final = 3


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


def read_manual_commands(target: str) -> list[str]:
    """Return the manual's scripts that start the nodes of `target` and that send one file."""
    section = MANUAL_PATH.read_text().split(f"\n## {target.upper()}\n")[1].split("\n## ")[0]
    return re.findall(r"```sh\n(.*?)```", section, re.DOTALL)


def read_ion_epoch(directory: Path) -> float:
    (text,) = re.findall(r"^@ (.*)", (directory / "contacts.ionrc").read_text(), re.MULTILINE)
    return datetime.strptime(text, "%Y/%m/%d-%H:%M:%S").replace(tzinfo=UTC).timestamp()


def count_socket_overflows() -> int:
    names, values = re.findall(r"^Udp: (.*)", Path("/proc/net/snmp").read_text(), re.MULTILINE)
    return int(values.split()[names.split().index("RcvbufErrors")])


async def check_export(plan: Plan, work_directory: Path, target: str, seed: int) -> bool:
    """Print what was delivered and sent, and return whether every product arrived intact."""
    directory = work_directory / "tuned" / target
    flow, generator = plan.flows[0], random.Random(seed)
    products = [generator.randbytes(flow.size) for _ in range(flow.count_submissions(plan.end))]
    (directory / "products").mkdir()
    for index, product in enumerate(products):
        (directory / "products" / f"product{index}.dat").write_bytes(product)
    links = Links(plan, seed)
    start_script, send_script = read_manual_commands(target)
    if target == "ion":
        redirect_ion_spans(directory, links)
        send_script = send_script.replace("product.dat", "$file")
        send_script = f"for file in products/*; do {send_script} done"
    else:
        redirect_hdtn_ducts(directory, links)
        send_script = send_script.replace("product.dat", "products")
    with (work_directory / "output.log").open("wb") as log:
        script = f"{start_script}\n{send_script}\nwait"
        subprocess.Popen(["bash", "-c", script], cwd=work_directory, stdout=log, stderr=log)
    await asyncio.sleep(HDTN_STARTUP_S)
    links.epoch_s = read_ion_epoch(directory) if target == "ion" else time.time()
    await asyncio.sleep(links.epoch_s + plan.end / SECOND - time.time())

    paths = filter(Path.is_file, directory.glob(RECEIVED_PATTERNS[target]))
    received = [path.read_bytes() for path in paths]
    delivered_count = len(set(received).intersection(products))
    print(f"{delivered_count} of {len(products)} products arrived intact, in {len(received)} files")
    for hop, size in sorted(links.sent_bytes.items()):
        print(f"{hop}: {size:,} bytes in contacts, {links.gap_bytes[hop]:,} outside")
    print(f"{count_socket_overflows():,} datagrams overflowed a receive buffer of this machine")
    return delivered_count == len(products)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("tuned", type=Path, help="the output directory of `lighttime tune`")
    parser.add_argument("target", choices=RECEIVED_PATTERNS)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--speed", type=int, default=1, help="a clock factor, which needs faketime")
    parser.add_argument("--keep", type=Path, help="a new directory for the nodes' files and logs")
    arguments = parser.parse_args()
    if "LIGHTTIME_IN_NAMESPACE" not in os.environ:
        clock = ["faketime", "-f", f"+0 x{arguments.speed}"] * (arguments.speed > 1)
        command = [*NAMESPACE_COMMAND, *clock, sys.executable, *sys.orig_argv[1:]]
        return subprocess.call(command, env=os.environ | {"LIGHTTIME_IN_NAMESPACE": "1"})
    plan, target = load_scenario(arguments.scenario).plan, arguments.target
    shutil.copytree(arguments.tuned / target, WORK_DIRECTORY / "tuned" / target)
    has_passed = asyncio.run(check_export(plan, WORK_DIRECTORY, target, arguments.seed))
    if arguments.keep:
        shutil.copytree(WORK_DIRECTORY, arguments.keep)
    return int(not has_passed)


if __name__ == "__main__":
    sys.exit(main())
