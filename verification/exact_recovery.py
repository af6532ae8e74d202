"""Check that no failure changes an unpaced run's result. See docs/internals/verification.md."""

import argparse
import contextlib
import os
import re
import shutil
import signal
import sys
import tempfile
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from random import Random

from lighttime.cluster.launch.epoch_change import has_partial_service
from lighttime.cluster.launch.launcher import Launcher
from lighttime.cluster.local.process_lock import get_process_state, hold_file_lock
from lighttime.cluster.manifest import read_manifest, update_manifest
from lighttime.emulator.checkpoints.files import list_checkpoints
from lighttime.emulator.checkpoints.period import PERIOD_VARIABLE
from lighttime.emulator.context import PHASE_CLOSED, PHASE_CONNECTING, PHASE_FINISHED, PHASE_RUNNING
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from tests.support.cluster import (
    Testbed,
    find_local_hosts,
    read_summary,
    wait_for_phase,
    wait_until,
)

NODE_FAULTS = [
    "kill_process",
    "kill_node",
    "kill_neighbors",
    "kill_during_recovery",
    "kill_beside_paused_nodes",
    "kill_after_checkpoint",
]
SERVICE_FAULTS = ["kill_coordinator", "kill_supervisor", "kill_launcher"]
DISK_FAULTS = [
    "cut_power",
    "erase_node_files",
    "restore_old_node_files",
    "detach_open_store",
    "corrupt_checkpoints",
    "cut_power_after_sync",
]
CLUSTER_FAULTS = ["lose_host", "replace_disk"]
CLOSING_FAULTS = ["kill_neighbors", *SERVICE_FAULTS, "cut_power"]
# When the last fault occurs: as the nodes close, once some hosts have closed, or during a stop.
STAGES = ["closing", "closed", "stop", "fast-forward"]
MISSING_MAJORITY_ERROR = r"has no majority.*\(its disk lacks the run\)"
# A paced store verifies its paths; a checkpoint and a scripted crash read any store by its path.
DETACHED_STORE_ERROR = (
    r"^(Corrupt|Outdated)StoreError: (the store in )?{directory}(/current/\S+)? "
    r"(was deleted or replaced while it was open|is missing|ends at plan time \d+; expected .*)$"
)
MAX_FAULT_INTERVAL_S = 0.3
CHECKPOINT_TIMEOUT_S = 2
CHECKPOINT_PERIODS_PER_NODE_S = [0.015, 0.03, 0.06, 1000]


def has_supervisor_stopped(state):
    """Return whether no process can fork a node, or has been forked and lacks its own lock.

    Such a process has a descriptor of the supervisor's lock.
    """
    if (pid := state.supervisor_lock.get_holder()) is None:
        return True
    try:
        for child in [pid, *Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]:
            if get_process_state(child) not in "TZX":
                names = [path.readlink().name for path in Path(f"/proc/{child}/fd").iterdir()]
                if state.supervisor_lock.path.name in names:
                    return False
    except (FileNotFoundError, ProcessLookupError):
        return False
    return True


def measure_files(directory):
    """Return the size of each file below `directory`, in which processes may delete files."""
    sizes = {}
    for parent, _, names in sorted(os.walk(directory)):
        for path in sorted(Path(parent, name) for name in names):
            with contextlib.suppress(FileNotFoundError):
                sizes[path] = path.stat().st_size
    return sizes


class FaultyRun:
    """A run in `testbed`, on `host_count` daemons or, with 0, on none. Methods are its faults."""

    def __init__(self, testbed, scenario_directory, host_count, random, *options):
        self.testbed = testbed
        self.directory = testbed.directory / "run"
        self.random = random
        self._has_fast_forward = "--fast-forward" in options
        self.plan = load_scenario(scenario_directory).plan
        self.daemons = [testbed.start_daemon(f"host{index}") for index in range(host_count)]
        options = ("--out", "run", *options, *self.list_host_options())
        self.launcher = testbed.start_command("run", scenario_directory, *options)
        self.plan_time = 0
        self.has_lost_all_replicas = False  # of an uncollected fast-forward; `resume` must refuse

    def expect_exception(self, pattern):
        patterns = filter(None, [self.testbed.expected_exception, pattern])
        self.testbed.expected_exception = "|".join(patterns)

    def list_host_options(self):
        return ["--hosts", self.testbed.write_hosts_file(self.daemons)] if self.daemons else []

    def list_hosts(self):
        directories = [daemon.directory for daemon in self.daemons] or [self.directory]
        return [host for directory in directories for host in find_local_hosts(directory)]

    def find_state(self, node):
        states = [host.state for host in self.list_hosts()]
        return next(state for state in states if node in state.read_assignment().get_nodes())

    def detach_launcher(self):
        """Kill the launcher once all hosts run. Nodes on daemons then finish, but do not close."""

        def count_supervisors():
            return sum(host.get_status().has_supervisor for host in self.list_hosts())

        wait_until(lambda: count_supervisors() == len(self.daemons), "all supervisors run")
        self.launcher.kill()

    def has_ended(self):
        if self.launcher.process.poll() is not None:
            return True
        return (self.directory / "run.json").exists() and read_manifest(self.directory).is_stopping

    def has_advanced(self):
        """Return whether all nodes run in the current epoch, and have passed the last fault."""
        statuses = [host.get_status() for host in self.list_hosts()]
        if not statuses or {s.epoch for s in statuses} != {
            read_manifest(self.directory).layout.epoch
        }:
            return False
        nodes = [node for status in statuses for node in status.nodes]
        # A node in a fast-forward counts as running only at its end.
        phase = PHASE_CONNECTING if self._has_fast_forward else PHASE_RUNNING
        if len(nodes) < len(self.plan.nodes) or any(node.phase < phase for node in nodes):
            return False
        previous_time, self.plan_time = self.plan_time, min(node.plan_time for node in nodes)
        return self.plan_time > previous_time

    def inject_faults(self, names, max_interval_s=0):
        """Inject the faults in order while the run lasts, and return those injected."""
        for index, name in enumerate(names):
            wait_until(lambda: self.has_ended() or self.has_advanced(), f"{name} can be injected")
            if self.has_ended():
                return names[:index]
            getattr(self, name)()
            time.sleep(self.random.uniform(0, max_interval_s))
        return names

    def inject_closing_fault(self, name):
        """Inject a fault while the nodes close, or their ledgers are collected."""
        wait_until(self.has_ended, "the nodes are told to close")
        getattr(self, name)()
        return f"{name} while closing"

    def close_hosts(self, host_count, has_finished):
        """Close `host_count` hosts, as a launcher does that is killed before it reaches the others.

        Unless `has_finished`, that is a stop. `kill_launcher` then starts the next launcher.
        """
        self.launcher.kill()
        hosts = self.list_hosts()
        for host in hosts if has_finished else []:
            wait_for_phase(host, PHASE_FINISHED)
        update_manifest(self.directory, is_stopping=True, has_finished=has_finished)
        hosts = self.random.sample(hosts, host_count)
        for host in hosts:
            host.stop_nodes(has_finished=has_finished)
        return hosts

    def inject_fault_after_close(self, name, has_finished):
        """Inject a fault after the nodes of some hosts have closed."""
        wait_until(lambda: self.has_ended() or self.has_advanced(), "all nodes run")
        self.launcher.kill()
        if not read_manifest(self.directory).is_stopping:
            host_count = self.random.randint(1, len(self.list_hosts()))
            for host in self.close_hosts(host_count, has_finished):
                wait_until(
                    partial(self.has_closed_or_needs_epoch, host), "the host's nodes have closed"
                )
        getattr(self, name)()
        self.kill_launcher()
        return f"{name} after a close"

    def has_closed_or_needs_epoch(self, host):
        """A fast-forward cannot be rolled back once only some hosts have recorded its end."""
        statuses = [other.get_status() for other in self.list_hosts()]
        assert not any(status.failure for status in statuses), statuses
        phases = {node.phase for node in host.get_status().nodes}
        layout = read_manifest(self.directory).layout
        return phases == {PHASE_CLOSED} or has_partial_service(layout, statuses)

    def inject_fault_before_stop(self, name):
        """Stop the run while it recovers from a fault."""
        self.inject_faults([name], MAX_FAULT_INTERVAL_S)
        self.launcher.kill()
        update_manifest(self.directory, is_stopping=True)
        self.kill_launcher()  # unlike `stop`, `resume` also moves the nodes of a lost host
        return f"{name} before a stop"

    def sleep_randomly(self):
        time.sleep(self.random.uniform(0, MAX_FAULT_INTERVAL_S))

    def choose_node(self):
        """Choose a node with a probability that is proportional to its number of links."""
        return int(self.random.choice(self.plan.link_source.tolist()))

    def choose_neighbors(self, node):
        neighbors = self.plan.get_neighbors(node)
        return self.random.sample(neighbors, min(3, len(neighbors)))

    def signal_nodes(self, nodes, number):
        for lock in [self.find_state(node).get_node_lock(node) for node in nodes]:
            lock.signal_holder(number)

    def kill_process(self, node=None):
        node = self.choose_node() if node is None else node
        (status,) = self.find_state(node).read_statuses([node])
        with contextlib.suppress(ProcessLookupError):
            if status.pid:
                os.kill(status.pid, signal.SIGKILL)

    def get_checkpoint_directory(self, node):
        return self.find_state(node).checkpoint_directory / str(node)

    def list_checkpoints(self, node):
        """Return the paths of the node's checkpoints, the latest first."""
        directory = self.get_checkpoint_directory(node)
        return [item.get_path(directory) for item in reversed(list_checkpoints(directory))]

    def wait_for_checkpoint(self, node):
        """Return as soon as `node` has a new checkpoint, or after a timeout."""
        directory, deadline = (
            self.get_checkpoint_directory(node),
            time.time() + CHECKPOINT_TIMEOUT_S,
        )
        known = set(list_checkpoints(directory))
        while time.time() < deadline and known.issuperset(list_checkpoints(directory)):
            time.sleep(0.001)

    def kill_after_checkpoint(self):
        node = self.choose_node()
        self.wait_for_checkpoint(node)
        self.kill_process(node)

    def corrupt_checkpoints(self):
        node = self.choose_node()
        self.wait_for_checkpoint(node)
        self.signal_nodes([node], signal.SIGSTOP)
        for path in self.list_checkpoints(node)[: self.random.randint(1, 2)]:
            with contextlib.suppress(FileNotFoundError):
                data = bytearray(path.read_bytes() or b"\0")
                data[self.random.randrange(len(data))] ^= 1
                path.write_bytes(data)
        self.signal_nodes([node], signal.SIGKILL)

    def kill_node(self):
        self.signal_nodes([self.choose_node()], signal.SIGKILL)

    def kill_neighbors(self):
        node = self.choose_node()
        self.signal_nodes([node, *self.choose_neighbors(node)], signal.SIGKILL)

    def kill_during_recovery(self):
        node = self.choose_node()
        for target in [node, node, *self.choose_neighbors(node), node]:
            self.signal_nodes([target], signal.SIGKILL)
            time.sleep(self.random.uniform(0, 0.1))
        self.find_state(node).coordinator_lock.signal_holder(signal.SIGKILL)

    def kill_beside_paused_nodes(self):
        """The killed node restarts before its neighbors have read its last frames."""
        node = self.choose_node()
        neighbors = self.choose_neighbors(node)
        self.signal_nodes(neighbors, signal.SIGSTOP)
        self.signal_nodes([node], signal.SIGKILL)
        self.sleep_randomly()
        self.signal_nodes(neighbors, signal.SIGCONT)

    def kill_coordinator(self):
        self.find_state(self.choose_node()).coordinator_lock.signal_holder(signal.SIGKILL)

    def kill_supervisor(self):
        node = self.choose_node()
        self.find_state(node).supervisor_lock.signal_holder(signal.SIGKILL)
        self.signal_nodes([node], signal.SIGKILL)

    def kill_launcher(self):
        self.launcher.kill()
        self.launcher = self.testbed.start_command("resume", "run", *self.list_host_options())

    def cut_power(self):
        """Any suffix of a checkpoint or of a copy may be lost, even after its sync."""
        self.restart_host(lambda path, size: int(size * min(1, self.random.uniform(0.5, 1.5))))

    def cut_power_after_sync(self):
        """Each file loses only a part of what was written since a recent sync."""
        synced_sizes = {}
        for host in self.list_hosts():
            synced_sizes |= measure_files(host.state.checkpoint_directory)
        self.sleep_randomly()
        self.restart_host(
            lambda path, size: self.random.randint(min(size, synced_sizes.get(path, 0)), size)
        )

    def restart_host(self, choose_size):
        """Kill all processes of a host, and truncate each file to `choose_size(path, size)`."""
        index = self.random.randrange(len(self.list_hosts()))
        host = self.list_hosts()[index]
        self.launcher.kill()
        if self.daemons:
            self.daemons[index].cut_power()
        host.kill_processes()
        for path, size in measure_files(host.state.checkpoint_directory).items():
            os.truncate(path, choose_size(path, size))
        if self.daemons:
            self.restart_daemon(index)
        self.kill_launcher()

    def restart_daemon(self, index):
        daemon = self.daemons[index]
        self.daemons[index] = self.testbed.start_daemon(daemon.directory.name, daemon.port)

    @contextlib.contextmanager
    def keep_node_dead(self, node):
        """The startup lock keeps a new supervisor, and the clock of a paced run, from starting."""
        state = self.find_state(node)
        lock = state.get_node_lock(node)
        with hold_file_lock(state.startup_lock_path):
            state.supervisor_lock.signal_holder(signal.SIGSTOP)
            wait_until(lambda: has_supervisor_stopped(state), "the supervisor has stopped")
            wait_until(lambda: not lock.signal_holder(signal.SIGKILL), f"node {node} is dead")
            try:
                yield (
                    state.get_store_directory(self.plan.nodes[node].name),
                    self.get_checkpoint_directory(node),
                )
            except FileNotFoundError:  # the checkpoints of a collected run are deleted
                if not read_manifest(self.directory).closed_nodes:
                    raise
            state.supervisor_lock.signal_holder(signal.SIGCONT)

    def is_store_irreplaceable(self, node):
        """Return whether `node` has no mirror, and may serve clients before it next recovers."""
        state = self.find_state(node)
        if not self._has_fast_forward or self.daemons:
            return False
        (status,) = state.read_statuses([node])
        is_ready = status.phase >= PHASE_RUNNING and state.get_node_lock(node).get_holder()
        return bool(is_ready) or state.served_path.exists()

    def erase_node_files(self):
        node = self.choose_node()
        with self.keep_node_dead(node) as (store_directory, checkpoint_directory):
            erases_checkpoints = self.random.random() < 0.5
            if not self.is_store_irreplaceable(node):
                shutil.rmtree(store_directory, ignore_errors=True)
            if erases_checkpoints:
                shutil.rmtree(checkpoint_directory, ignore_errors=True)

    def restore_old_node_files(self):
        node = self.choose_node()
        with self.keep_node_dead(node) as (store_directory, checkpoint_directory):
            store_directory.mkdir(exist_ok=True)
            backup = Path(tempfile.mkdtemp(dir=self.testbed.directory), "backup")
            shutil.copytree(store_directory, backup)
            checkpoints = {path: path.read_bytes() for path in self.list_checkpoints(node)}
        for _ in range(2):
            wait_until(lambda: self.has_ended() or self.has_advanced(), "the backup is outdated")
        if not self.has_ended():
            with self.keep_node_dead(node):
                if not self.is_store_irreplaceable(node):
                    shutil.rmtree(store_directory, ignore_errors=True)
                    backup.rename(store_directory)
                shutil.rmtree(checkpoint_directory, ignore_errors=True)
                for path, content in checkpoints.items():
                    checkpoint_directory.mkdir(exist_ok=True)
                    path.write_bytes(content)

    def detach_open_store(self):
        """Replace a running node's store with a copy, which it does not write, or with nothing."""
        node = self.choose_node()
        directory = self.find_state(node).get_store_directory(self.plan.nodes[node].name)
        detached = self.testbed.directory / "detached"
        self.signal_nodes([node], signal.SIGSTOP)
        with contextlib.suppress(FileNotFoundError):  # an earlier fault has removed it
            if not self.is_store_irreplaceable(node):
                directory.rename(detached)
                pattern = re.escape(str(directory.resolve()))
                self.expect_exception(DETACHED_STORE_ERROR.format(directory=pattern))
                if self.random.random() < 0.5:
                    shutil.copytree(detached, directory)
                shutil.rmtree(detached)
        self.signal_nodes([node], signal.SIGCONT)
        if self.random.random() < 0.5:
            self.kill_process(node)

    def erase_host(self):
        index = self.random.randrange(len(self.daemons))
        self.launcher.kill()
        self.daemons[index].cut_power()
        self.testbed.scan_logs()
        is_collected = bool(read_manifest(self.directory).closed_nodes)
        if self._has_fast_forward and len(self.daemons) == 1 and not is_collected:
            self.has_lost_all_replicas = True
        shutil.rmtree(self.daemons[index].directory)
        return index

    def replace_disk(self):
        self.restart_daemon(self.erase_host())
        self.kill_launcher()

    def lose_host(self):
        if len(self.daemons) > 1:
            del self.daemons[self.erase_host()]
        else:
            self.restart_daemon(self.erase_host())
        self.kill_launcher()


def read_result(run_directory):
    """Return the summary without its wall time and its counts of process restarts."""
    return read_summary(run_directory) | {"wall_time_s": None, "process_restarts": None}


def compute_expected_result(scenario_directory, run_directory):
    run_config = build_run_config(load_scenario(scenario_directory), payload_mode="virtual")
    Launcher(run_directory).start_run(run_config, in_process=True)
    return read_result(run_directory)


def compute_expected_results(scenario_directory, output_directory):
    """Return the summary for each payload mode. Only their numbers of receptions may differ.

    A batch of real payloads is smaller, so a large block takes more `RECEIVE` records.
    """
    virtual = compute_expected_result(scenario_directory, output_directory / "virtual")
    with Testbed(output_directory) as testbed:
        testbed.run_command("run", scenario_directory, "--payload", "real", "--out", "real")
    real = read_result(output_directory / "real")
    differences = {key for key in virtual if real[key] != virtual[key]}
    assert differences <= {"payload_mode", "promises"}, differences
    return {"virtual": virtual, "real": real}


def check_result(run, expected):
    """Wait for the end of `run`, whose whole summary must be `expected`."""
    run.launcher.wait_for_exit()
    result = read_result(run.directory)
    differences = [key for key in expected if result[key] != expected[key]]
    assert not differences, f"{run.directory}: the summary differs in {differences}"


def check_stopped_result(run, expected):
    """Wait for the end of `run`, and check its exit status, audit and, if finished, summary."""
    wait_until(lambda: run.launcher.process.poll() is not None, "the stopped run ends")
    manifest = read_manifest(run.directory)
    is_incomplete = manifest.layout.speed is None and manifest.plan_time < manifest.plan_end
    output = run.launcher.wait_for_exit(2 if run.has_lost_all_replicas else int(is_incomplete))
    assert manifest.is_audited != run.has_lost_all_replicas, output
    if run.has_lost_all_replicas:
        # No disk shows that the clock has not started, so an empty store might hide lost bundles.
        assert re.search(MISSING_MAJORITY_ERROR, output), output
        return
    assert not read_summary(run.directory)["violations"], output
    if manifest.plan_time >= manifest.plan_end and manifest.layout.speed is None:
        check_result(run, expected)


def count_restores(run_directory):
    """Return how often a node has continued from a checkpoint."""
    logs = run_directory.glob("logs/*.log")
    return sum(path.read_text().count("continuing from the checkpoint") for path in logs)


def run_trial(scenario_directory, expected_results, seed, fault_count, stage, directory):
    """Return the injected faults and `count_restores`. The directory of a failed trial stays."""
    random = Random(seed)
    host_count = random.choice([2, 3] if stage == "closed" else [0, 0, 2, 3])
    payload_mode = random.choice(["real", "virtual"])
    expected = expected_results[payload_mode]
    names = 2 * NODE_FAULTS + SERVICE_FAULTS + DISK_FAULTS + CLUSTER_FAULTS * bool(host_count)
    period = random.choice(CHECKPOINT_PERIODS_PER_NODE_S) * len(expected["nodes"])
    os.environ[PERIOD_VARIABLE] = str(period)
    directory.mkdir()
    options = ["--payload", payload_mode]
    if stage == "fast-forward":
        options += ["--speed", 1, "--fast-forward", f"{expected['end_time_s'] - 1:.0f} s"]
    with Testbed(directory) as testbed:
        run = FaultyRun(testbed, scenario_directory, host_count, random, *options)
        injected = run.inject_faults(random.choices(names, k=fault_count), MAX_FAULT_INTERVAL_S)
        names = CLOSING_FAULTS + CLUSTER_FAULTS * bool(host_count)
        name = random.choice(names)
        if run.has_lost_all_replicas:
            pass  # no node can start, so there is none to close
        elif stage == "closing":
            injected.append(run.inject_closing_fault(name))
        elif stage == "closed" or (host_count and random.random() < 0.5):
            injected.append(run.inject_fault_after_close(name, has_finished=stage == "closed"))
        else:
            injected.append(run.inject_fault_before_stop(name))
        (check_result if stage in ("closing", "closed") else check_stopped_result)(run, expected)
    restore_count = count_restores(run.directory)
    shutil.rmtree(directory)
    return injected, restore_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", type=Path, nargs="+")
    parser.add_argument("--out", type=Path, required=True, help="new output directory")
    parser.add_argument("--runs", type=int, default=20)
    parser.add_argument("--faults", type=int, default=6, help="maximum number of faults per run")
    parser.add_argument("--seed", type=int, default=0, help="seed of the first run's faults")
    parser.add_argument("--jobs", type=int, default=1, help="number of concurrent runs")
    parser.add_argument("--stage", choices=STAGES, default=STAGES[0], help="of the last fault")
    options = parser.parse_args()
    output_directory = options.out.absolute()
    output_directory.mkdir(parents=True)
    cases = [
        (path, compute_expected_results(path, output_directory / f"expected{index}"))
        for index, path in enumerate(map(Path.absolute, options.scenarios))
    ]
    fault_counts, failure_count = Counter(), 0
    with ProcessPoolExecutor(options.jobs, get_context("spawn")) as executor:
        futures = {
            seed: executor.submit(
                run_trial,
                *cases[seed % len(cases)],
                seed,
                options.faults,
                options.stage,
                output_directory / str(seed),
            )
            for seed in range(options.seed, options.seed + options.runs)
        }
        for seed, future in futures.items():
            if error := future.exception():
                failure_count += 1
                print(f"seed {seed} FAILED:", *traceback.format_exception(error), flush=True)
            else:
                injected, restore_count = future.result()
                fault_counts.update(injected)
                faults = ", ".join(injected)
                print(f"seed {seed}: passed after {faults}; {restore_count} restores", flush=True)
    print(f"{failure_count} of {options.runs} runs failed; faults: {dict(fault_counts)}")
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
