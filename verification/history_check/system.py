"""The processes under test: launcher, loopback daemons and clients."""

import contextlib
import math
import re
import shutil
import signal
import socket
import subprocess
import time
from argparse import Namespace
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from random import Random

import msgspec

from lighttime.cluster.launch.status import get_run_status
from lighttime.cluster.local.local_host import LocalHost
from lighttime.cluster.manifest import read_manifest
from lighttime.cluster.placement.layout import Layout
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.run_config_files import load_run_config
from lighttime.scenario.writer import format_scenario, write_files
from tests.support.cluster import Testbed, find_local_hosts, wait_until
from verification.history_check import records
from verification.history_check.clients import ClientConfig
from verification.history_check.disks import Interval, monitor_disk, mount_disk
from verification.history_check.network import Network
from verification.history_check.operators import Operator, OperatorConfig
from verification.history_check.service import Service
from verification.history_check.watchdog import BLOCKED_TIMEOUT_S, Watchdog, describe_process
from verification.history_check.workload import (
    Route,
    build_default_scenario,
    build_full_relay_scenario,
    choose_routes,
    compute_digest,
    create_external_route,
    parse_label,
)

LISTENER_PORTS = range(10_000, 28_000)
EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")
EXTERNAL_RATE_FACTOR = 0.2  # a TCPCL session receives one bundle at a time
RECOVERY_TIMEOUT_S = 60.0  # for a node to serve again, beyond the time for which its disk is full
OPERATOR_COUNT = 2  # so that commands compete
STACK_DUMP_TIMEOUT_S = 2.0
OPERATOR_TIMEOUT_S = 3600  # the `failover_timeout` without --failover, so that only `resume` acts
# How long a node may take to notice free space. A mirror polls its disk, and may be paused for 6 s.
LOCAL_DISK_DELAY_S = 1.0
MIRROR_DISK_DELAY_S = 10.0


def _find_free_ports() -> Iterator[int]:
    """Yield ephemeral ports last: an outgoing connection can take one from a killed process."""
    first, last = map(int, EPHEMERAL_RANGE_PATH.read_text().split())
    ports = Random().sample(LISTENER_PORTS, len(LISTENER_PORTS))
    for port in sorted(ports, key=lambda port: first <= port <= last):
        with contextlib.suppress(OSError):
            socket.create_server(("127.0.0.1", port)).close()
            yield port


class System(contextlib.ExitStack):
    """A paced run with its clients, under `options.out`. On exit, no process or mount is left."""

    def __init__(self, options: Namespace) -> None:
        super().__init__()
        self._options = options
        self._directory = options.out
        self._free_ports = _find_free_ports()
        self.stop_path = options.out / "stop-submitting"
        self.run_directory = options.out / "run"
        self.keeps_stores = True  # as evidence, until the check has passed
        self.has_mirrors = options.daemons - options.voter_only > 1 and not options.no_mirror
        self.allows_corruption = options.damage and not self.has_mirrors
        self.disks: list[Path] = []
        self.daemons: list[Service] = []
        self.daemon_directories: list[Path] = []
        self.clients: dict[ClientConfig, Service] = {}
        self.operators: dict[OperatorConfig, Service] = {}
        self._watchdogs: dict[ClientConfig, Watchdog] = {}
        self._full_intervals: list[list[Interval]] = []  # by disk
        self._ports: list[int] = []  # by daemon
        self._layouts: list[tuple[float, Layout]] = []  # with the time at which each was running

    def start_run(self) -> None:
        options = self._options
        for name in ("history", "logs"):
            (self._directory / name).mkdir()
        scenario_path = options.scenario or self._directory / "scenario"
        if not options.scenario:
            build = build_full_relay_scenario if options.full_relay else build_default_scenario
            write_files(scenario_path, format_scenario(build()))
        disk_count = 0 if options.hosts else options.daemons or 1
        directories = [self._create_disk(index) for index in range(disk_count)]
        self.callback(self._save_run_files)
        self.testbed = self.enter_context(Testbed(self._directory))
        self.callback(self._kill_hosts)
        arguments = ["--speed", options.speed, "--seed", options.seed, "--payload", options.payload]
        if options.hosts or options.daemons:
            arguments += ["--hosts", options.hosts or self._start_daemons(directories)]
        else:
            self.run_directory = directories[0] / "run"
        plan = load_scenario(scenario_path).plan
        routes = choose_routes(plan, options.routes, Random(options.seed))
        # A TCPCL listener is on its host's loopback interface, and its peer reads no reports.
        if not (options.hosts or options.failover or self.allows_corruption):
            ports = next(self._free_ports), next(self._free_ports)
            external_route, listener_arguments = create_external_route(plan, ports)
            routes.append(external_route)
            arguments += listener_arguments
        arguments += ["--no-preflight", "--out", self.run_directory]
        self.launcher = self.start_command("launcher", "run", scenario_path, *arguments)
        self.launcher.arguments = ("lighttime", "resume", self.run_directory)
        self.wait_until_running()
        # Its arrays are mapped, so they must not be on a disk that loses power.
        input_path = shutil.copytree(self.run_directory / "input", self._directory / "input")
        self.run_config = load_run_config(input_path)
        for route in routes:
            self._start_clients(route)
        wait_until(self._have_submitters_started, "every submitter has made an attempt")
        for index in range(OPERATOR_COUNT if options.commands else 0):
            path = self._directory / "history" / f"operator-{index}"
            config = OperatorConfig(str(self.run_directory), str(path), options.speed)
            arguments = (OperatorConfig.__module__, msgspec.json.encode(config).decode())
            self.operators[config] = self._start_service(path.name, *arguments)

    def _have_submitters_started(self) -> bool:
        self.supervise_processes()
        paths = [Path(config.output_path) for config in self.clients if config.role == "submit"]
        return all(path.exists() and records.read_events(path) for path in paths)

    def wait_until_running(self) -> None:
        def is_running() -> bool:
            if not (self.run_directory / "endpoints.json").exists():
                assert self.launcher.process.poll() is None, self.launcher.log_path.read_text()
                return False
            self.supervise_processes()
            state = get_run_status(self.run_directory).state
            return state == "running" or (state == "paused" and bool(self.operators))

        wait_until(is_running, "all nodes are running")
        self._layouts.append((time.monotonic(), read_manifest(self.run_directory).layout))

    def get_layout(self) -> Layout:
        """Return the layout as of the last `wait_until_running`."""
        return self._layouts[-1][1]

    def write_hosts_file(self, indexes: Iterable[int]) -> Path:
        """Return a hosts file that lists the daemons with `indexes`."""
        options, indexes = self._options, sorted(indexes)
        lines = [f'key_file = "{self.testbed.key_file.name}"']
        lines += ["mirror = false"] * options.no_mirror
        lines.append(f'failover_timeout = "{options.failover or OPERATOR_TIMEOUT_S} s"')
        for index in indexes:
            is_voter_only = options.voter_only and index == options.daemons - 1
            lines += ["[[hosts]]", f'name = "{self.daemon_directories[index].name}"']
            lines += [f'address = "{self._get_address(index)}"', f"port = {self._ports[index]}"]
            weight = 1_000_000 if options.one_node_host and index == 0 else 1
            lines.append("voter_only = true" if is_voter_only else f"weight = {weight}")
        path = self._directory / f"hosts-{'-'.join(map(str, indexes))}.toml"
        path.write_text("\n".join(lines) + "\n")
        return path

    def _get_address(self, index: int) -> str:
        return self.network.get_address(index) if self._options.failover else "127.0.0.1"

    def get_daemon_index(self, layout: Layout, host: int) -> int:
        names = [directory.name for directory in self.daemon_directories]
        return names.index(layout.get_host_name(host)) if names else 0

    def get_host(self, index: int) -> LocalHost:
        run_id = read_manifest(self.run_directory).layout.run_id
        if not self.daemons:
            return LocalHost(self.run_directory, run_id)
        return LocalHost(self.daemon_directories[index] / "runs" / run_id, run_id)

    def supervise_processes(self) -> None:
        """Raise `ClientFailureError` if a client has failed, and restart `resume` and `recv`.

        Those two exit with an error while a host is unreachable.
        """
        for config, watchdog in self._watchdogs.items():
            allowed_exit_statuses = {1} if config.role == "files" else set()
            if config.role == "submit" and self.stop_path.exists():
                allowed_exit_statuses = {0}
            watchdog.check_process(allowed_exit_statuses)
        for service in (self.launcher, *self.clients.values()):
            if (service.process.poll() or 0) > 0:
                service.start_process()

    def stop_submitters(self) -> bool:
        """Ask the submitters to exit, and return whether all have."""
        self.stop_path.touch()
        submitters = [client for config, client in self.clients.items() if config.role == "submit"]
        return all(submitter.process.poll() == 0 for submitter in submitters)

    def stop_operators(self) -> None:
        """Kill them, and end a pause. Changing the speed decides any command that they left."""
        for operator in self.operators.values():
            operator.kill_process()
        if self.operators:
            self.wait_until_running()
            path = self._directory / "history" / "operator-last"
            config = OperatorConfig(str(self.run_directory), str(path), self._options.speed)
            Operator(config).restore_pace()

    def abort_clients(self) -> None:
        """Print each client's state, and make it write its stack to its log."""
        for service in self.clients.values():
            print(f"{service.log_path}: {describe_process(service)}")
            service.process.send_signal(signal.SIGABRT)
            service.process.send_signal(signal.SIGCONT)
            with contextlib.suppress(subprocess.TimeoutExpired):
                service.process.wait(STACK_DUMP_TIMEOUT_S)

    def list_full_intervals(self, node: int) -> list[Interval] | None:
        """Return when `node` may regard its disk or a mirror's as full; None if unobserved.

        Either of two mirrors counts, since the other may be paused. `MirrorFaults` is stricter.
        """
        if not self._full_intervals:
            return None
        intervals = []
        end_times = [start_time for start_time, _ in self._layouts[1:]] + [math.inf]
        for (start_time, layout), end_time in zip(self._layouts, end_times, strict=True):
            delays = (LOCAL_DISK_DELAY_S, MIRROR_DISK_DELAY_S, MIRROR_DISK_DELAY_S)
            for host, delay in zip(layout.get_replica_hosts(node), delays, strict=False):
                intervals += [
                    (start, end + delay)
                    for start, end in self._full_intervals[self.get_daemon_index(layout, host)]
                    if start_time <= end and start <= end_time
                ]
        return intervals

    def stop_run(self) -> int:
        """Return the exit status of `lighttime stop`, which is 0 if the audit passes."""
        stop = self.start_command("stop", "stop", self.run_directory)
        return stop.process.wait(self._options.drain_timeout)

    def finish_clients(self) -> None:
        """Let the receivers read what the ended run has at their endpoints."""
        for config, service in self.clients.items():
            if config.route.tcpcl_ports:
                service.kill_process()
            else:
                service.process.wait(self._options.drain_timeout)

    def extract_bundles(self) -> list[records.Event]:
        """Run `lighttime extract`, and return what it saved and printed."""
        arguments = ("extract", self.run_directory, "--out", self._directory / "extracted")
        service = self.start_command("extract", *arguments)
        service.process.wait(self._options.drain_timeout)
        output = service.log_path.read_text()
        events = [
            records.ExtractedReport(bundle_id, cause == "damaged")
            for bundle_id, cause in re.findall(r"(\S+)(?::|, was) (expired|damaged) ", output)
        ]
        for path_text, suffix in re.findall(r"(.*): .* from \S+ as (.*)", output):
            path = Path(path_text)
            data = path.read_bytes()
            is_external = path.name.startswith("bundle-")
            label = parse_label(data) if is_external else path.name.partition(".")[0]
            ranges = tuple((int(a), int(b)) for a, b in re.findall(r" (\d+):(\d+)", suffix))
            events.append(records.Extracted(label, compute_digest(data), ranges))
        return events

    def read_history(self) -> records.History:
        history = {}
        for config in self.clients:
            path = Path(config.output_path)
            if config.role == "files":
                history[config.role, config.endpoint] = [
                    records.Saved(file.name.partition(".")[0], compute_digest(file.read_bytes()))
                    for file in path.glob("[!.]*")
                ]
            elif path.exists():
                history[config.role, config.endpoint] = records.read_events(path)
        for path in (self._directory / "history").glob("operator-*"):
            history["operator", path.name] = records.read_events(path)
        return history

    def _create_disk(self, index: int) -> Path:
        directory = self._directory / f"disk{index}"
        directory.mkdir()
        if self._options.disk_size:
            self.enter_context(mount_disk(directory, self._options.disk_size))
            self.disks.append(directory)
        self._full_intervals.append(self.enter_context(monitor_disk(directory)))
        return directory

    def _kill_hosts(self) -> None:
        for directory in self.daemon_directories:
            for host in find_local_hosts(directory):
                host.kill_processes()
                host.state.remove_version_directory()

    def _save_run_files(self) -> None:
        """Copy the files from the disks, which are about to be discarded."""
        store_names = () if self.keeps_stores else ("nodes", "mirrors")
        ignore = shutil.ignore_patterns(*store_names, "filler", "lost+found")
        for disk in self.disks:
            shutil.copytree(disk, self._directory, ignore=ignore, dirs_exist_ok=True)

    def start_command(self, log_name: str, *arguments: object) -> Service:
        return self._start_service(log_name, "lighttime", *arguments)

    def _start_service(self, name: str, *arguments: object, prefix: Sequence[str] = ()) -> Service:
        service = Service(self._directory / "logs" / f"{name}.txt", *arguments, prefix=prefix)
        self.callback(service.kill_process)
        return service

    def _start_daemons(self, disks: list[Path]) -> Path:
        key_file = self.testbed.key_file
        if self._options.failover:
            self.network = self.enter_context(Network(len(disks)))
        for index, disk in enumerate(disks):
            directory, port = disk / f"host{index}", next(self._free_ports)
            options = ("--port", port, "--directory", directory, "--key-file", key_file)
            arguments = ("lighttime", "host", "--address", self._get_address(index), *options)
            prefix = self.network.get_command_prefix(index) if self._options.failover else []
            self.daemons.append(self._start_service(directory.name, *arguments, prefix=prefix))
            self.daemon_directories.append(directory)
            self._ports.append(port)
            wait_until(self.daemons[-1].log_path.read_text, f"{directory.name} listens")
        return self.write_hosts_file(range(len(disks)))

    def _start_clients(self, route: Route) -> None:
        options = self._options
        rate = options.rate
        outage_timeout = RECOVERY_TIMEOUT_S + max(options.full_duration, 4 * options.failover)
        if options.hosts:  # the user decides how long a fault lasts
            outage_timeout = options.duration + options.drain_timeout
        roles = [
            ("submit", route.source),
            ("files" if route.saves_files else "bundles", route.destination),
        ]
        if route.tcpcl_ports:
            rate *= EXTERNAL_RATE_FACTOR
        else:
            roles += [("reports", route.source), ("reports", route.destination)]
        for role, endpoint in roles:
            path = self._directory / "history" / f"{role}-{endpoint.removeprefix('ipn:')}"
            paths = map(str, (self.run_directory, path, self.stop_path))
            config = ClientConfig(
                role, endpoint, route, *paths, options.seed, options.speed, rate, outage_timeout
            )
            arguments = (ClientConfig.__module__, msgspec.json.encode(config).decode())
            if role == "files":
                arguments = ("lighttime", "recv", self.run_directory, "--endpoint", endpoint)
                arguments += ("--out", path)
            self.clients[config] = self._start_service(path.name, *arguments)
            is_polling = role in ("bundles", "reports") and not route.tcpcl_ports
            blocked_timeout = BLOCKED_TIMEOUT_S if is_polling else math.inf
            self._watchdogs[config] = Watchdog(self.clients[config], blocked_timeout)
