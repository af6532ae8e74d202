"""The history check on three to five machines, whose faults are injected from outside.

Each command acts only on the machine that runs it.
Give all commands the same `--key`, a text of 16 characters or more.

1. On each host: `python -m verification.machine_failover host --key K --directory DATA --log FILE`.
   It returns once the daemon listens. Repeat it after a power loss, and on a replaced machine.
2. On one more machine, which has no faults:
   `python -m verification.machine_failover check --key K --addresses A,B,C --out DIRECTORY`.
3. Once that prints "Clients are running", cut a host's power, destroy it, or cut it off. Inject a
   second fault 0 to 5 s after `--timeout` to hit the failover. Leave a majority at the end.

It prints each epoch, each node's interruptions, and the history check's verdict.
"""

import argparse
import contextlib
import subprocess
import sys
import threading
import time
from pathlib import Path

from lighttime.client import Client, ClientError
from lighttime.cluster.launch.failover_follower import read_latest_manifest
from lighttime.cluster.manifest import read_manifest
from lighttime.plan.errors import InputError
from lighttime.scenario.run_config_files import load_run_config
from tests.support.cluster import wait_until
from verification.history_check.failover_faults import PROBE_SERVICE

PROBE_INTERVAL_S = 0.2
MIN_INTERRUPTION_S = 2.0


def write_key(path: Path, text: str) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.touch(0o600)
    path.write_text(f"{text}\n")
    return path


def start_host(options: argparse.Namespace) -> int:
    key_path = write_key(options.log.with_suffix(".key"), options.key)
    command = [sys.executable, "-m", "lighttime", "host", "--address", options.address]
    command += ["--port", str(options.port), "--key-file", key_path]
    with options.log.open("ab") as log:
        offset = log.tell()
        command += ["--directory", options.directory]
        subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    output = wait_until(lambda: options.log.read_bytes()[offset:], "the daemon listens")
    print(output.decode(), end="")
    return int(b"Listening" not in output)


def print_event(text: str) -> None:
    print(f"{time.time():.1f} {text}", flush=True)


def probe_node(run_directory: Path, name: str, number: int) -> None:
    """Print each interval in which the node served no client, until the run is stopped."""
    answer_time = None
    with contextlib.suppress(InputError), Client(run_directory, timeout=1) as client:
        while True:
            with contextlib.suppress(ClientError):
                client.open_receiver(f"ipn:{number}.{PROBE_SERVICE}").close()
                if read_manifest(run_directory).is_stopping:  # an ended run opens receivers too
                    return
                if answer_time and (gap := time.monotonic() - answer_time) > MIN_INTERRUPTION_S:
                    print_event(f"node {name} serves again, after {gap:.1f} s")
                answer_time = time.monotonic()
            time.sleep(PROBE_INTERVAL_S)


def watch_run(directory: Path) -> None:
    wait_until((directory / "input" / "replay.json").exists, "the run has started")
    run_directory = directory / "run"
    for node in load_run_config(run_directory / "input").plan.nodes:
        arguments = run_directory, node.name, node.number
        threading.Thread(target=probe_node, args=arguments, daemon=True).start()
    epoch = -1
    while True:
        layout = read_latest_manifest(read_manifest(run_directory)).layout
        if layout.epoch > epoch:
            epoch = layout.epoch
            counts = (f"{h.name} {len(layout.get_nodes(i))}" for i, h in enumerate(layout.hosts))
            origin = "a failover" if layout.base_epoch_id else "a command"
            print_event(f"epoch {epoch}, begun by {origin}; nodes: {', '.join(counts)}")
        time.sleep(1)


def run_check(options: argparse.Namespace) -> int:
    key_path = write_key(options.out / "cluster.key", options.key)
    lines = [f'key_file = "{key_path.name}"', f'failover_timeout = "{options.timeout} s"']
    for index, address in enumerate(options.addresses.split(",")):
        lines += ["[[hosts]]", f'name = "host{index}"', f'address = "{address}"']
        lines += [f"port = {options.port}", "weight = 1"]
    (options.out / "hosts.toml").write_text("\n".join(lines) + "\n")
    command = [sys.executable, "-m", "verification.history_check", "--out", options.out / "check"]
    command += ["--hosts", options.out / "hosts.toml", *options.arguments]
    threading.Thread(target=watch_run, args=(options.out / "check",), daemon=True).start()
    return subprocess.run(command).returncode


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    host, check = commands.add_parser("host"), commands.add_parser("check")
    for command, function in ((host, start_host), (check, run_check)):
        command.set_defaults(function=function)
        command.add_argument("--key", required=True)
        command.add_argument("--port", type=int, default=4600)
    host.add_argument("--address", default="0.0.0.0")
    host.add_argument("--directory", type=Path, required=True, help="on the disk that fails")
    host.add_argument("--log", type=Path, required=True, help="on another disk")
    check.add_argument("--addresses", required=True, help="of the hosts, separated by commas")
    check.add_argument("--timeout", type=float, default=30, help="failover_timeout in seconds")
    check.add_argument("--out", type=Path, required=True)
    check.add_argument("arguments", nargs="*", help="after --: such as --detach or --duration 400")
    options = parser.parse_args()
    return options.function(options)


if __name__ == "__main__":
    sys.exit(main())
