"""Run clients through faults, and check what they recorded. See docs/internals/history-check.md."""

import argparse
import json
import statistics
import sys
import time
from collections import Counter
from functools import partial
from pathlib import Path

from lighttime.cluster.launch.status import get_run_status
from lighttime.ledger.reader import read_columns
from lighttime.plan.units import parse_size
from lighttime.scenario.changed_input import load_current_input
from lighttime.scenario.commands import read_commands
from tests.support.cluster import read_summary
from verification.history_check.checker import HistoryChecker, Violation
from verification.history_check.command_checker import count_commands, find_command_violations
from verification.history_check.faults import FaultInjector
from verification.history_check.light_time import ArrivalBound
from verification.history_check.network import enter_private_network
from verification.history_check.priority import find_reordered_bundles
from verification.history_check.refusals import RefusalChecker
from verification.history_check.system import System
from verification.history_check.verdict import count_flow_repairs, is_explained_by_damage
from verification.history_check.watchdog import ClientFailureError

MAX_EXAMPLE_COUNT = 3  # printed per promise


def parse_options(arguments: list[str] | None = None) -> argparse.Namespace:
    def parse_path(text: str) -> Path:
        return Path(text).absolute()

    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_option = parser.add_argument
    add_option("--out", type=parse_path, required=True, help="new output directory")
    add_option("--faults", type=int, default=200, help="number of kills and pauses")
    add_option("--interval", type=float, default=0.6, help="mean wall seconds between faults")
    add_option("--full-duration", type=float, default=6, help="wall seconds of each full disk")
    add_option("--seed", type=int, default=0, help="seed of the workload, losses and faults")
    hosts = parser.add_mutually_exclusive_group()
    hosts.add_argument("--daemons", type=int, default=0, help="number of loopback daemons")
    hosts.add_argument("--hosts", type=parse_path, help="hosts file; inject the faults yourself")
    add_option("--failover", type=float, default=0, help="its timeout in seconds; no operator acts")
    add_option("--voter-only", action="store_true", help="the last daemon only votes")
    add_option("--one-node-host", action="store_true", help="the other daemons have only mirrors")
    add_option("--no-mirror", action="store_true", help="stores have witnesses, and no mirrors")
    add_option("--damage", action="store_true", help="damage payloads instead of replacing disks")
    add_option("--commands", action="store_true", help="operators pause and change the run")
    add_option("--duration", type=float, default=300, help="wall seconds of load with --hosts")
    add_option("--detach", action="store_true", help="with --hosts, kill the launcher at the start")
    add_option("--no-drain", action="store_true", help="stop under load, and extract the rest")
    scenarios = parser.add_mutually_exclusive_group()
    scenarios.add_argument("--scenario", type=parse_path, help="instead of the built-in one")
    scenarios.add_argument("--full-relay", action="store_true", help="check priority on one path")
    add_option("--speed", type=float, default=100, help="plan seconds per wall second")
    add_option("--payload", choices=["real", "virtual"], default="real", help="of the flows")
    add_option("--routes", type=int, default=4, help="number of submitters")
    add_option("--rate", type=float, default=100, help="submissions per second and submitter")
    add_option("--disk-size", type=parse_size, default="1GB", help="per host; 0 mounts no disk")
    add_option("--drain-timeout", type=float, default=180, help="wall seconds after the faults")
    options = parser.parse_args(arguments)
    if (options.voter_only or options.no_mirror) and options.daemons < 2:
        parser.error("--voter-only and --no-mirror need --daemons 2 or more")
    if options.failover and (options.daemons - options.voter_only < 2 or options.no_mirror):
        parser.error("--failover needs mirrors, and so --daemons 2 or more")
    return options


def _apply_load(system: System, injector: FaultInjector, options: argparse.Namespace) -> None:
    if options.hosts:
        if options.detach:
            system.launcher.kill_process()
        deadline = time.monotonic() + options.duration
        while time.monotonic() < deadline and not system.stop_path.exists():
            system.supervise_processes()
            time.sleep(1)
    else:
        injector.inject_faults(options.faults)
        injector.finish_repairs()


def _drain_network(system: System, timeout: float) -> None:
    """Return once every accepted bundle has an outcome, the run ends, or `timeout` passes."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline and system.launcher.process.poll() != 0:
        system.supervise_processes()
        if system.stop_submitters() and not HistoryChecker(system.read_history()).list_unresolved():
            return
        time.sleep(1)
    status = get_run_status(system.run_directory)
    print(f"Not drained: {status.state}, {status.describe_progress()}", *status.waiting_for)
    system.abort_clients()


def _is_verdict_expected(
    system: System, exit_status: int, outcomes: dict[str, int], *, has_damage: bool
) -> bool:
    """The audit must pass, except for a flow's damaged payload or a client's irreparable one."""
    if exit_status == 1 and has_damage:
        return is_explained_by_damage(
            read_summary(system.run_directory)["violations"],
            count_flow_repairs(system.run_directory),
            allows_corruption=system.allows_corruption,
        )
    return exit_status == 0 and not outcomes["reported_corrupt"]


def run_check(options: argparse.Namespace) -> dict:
    """Return the result, which is also written to result.json in `options.out`."""
    options.out.mkdir(parents=True)
    with System(options) as system, (options.out / "faults.txt").open("w") as fault_log:
        system.start_run()
        print(f"Clients are running on {system.run_directory}", flush=True)
        injector = FaultInjector(system, options, fault_log)
        violations = []
        try:
            _apply_load(system, injector, options)
            system.stop_operators()
            if options.no_drain:
                system.wait_until_running()
            else:
                _drain_network(system, options.drain_timeout)
        except ClientFailureError as error:
            print(f"A client failed: {error}", flush=True)
            violations.append(Violation("client-alive", str(error)))
            system.abort_clients()
            injector.finish_repairs()
        violations += injector.host_faults.violations + injector.mirror_faults.violations
        exit_status = system.stop_run()
        history = {}
        if options.no_drain:
            system.finish_clients()
            history["extract", ""] = system.extract_bundles()
        history |= system.read_history()
        checker = HistoryChecker(history, allows_corruption=system.allows_corruption)
        outcomes = checker.count_outcomes()
        read_ledger = partial(read_columns, system.run_directory / "ledger")
        if options.full_relay:
            # On several hosts, a paced run's nodes restart with their coordinator.
            reordered_ids = find_reordered_bundles(system.run_config, read_ledger)
            print(f"{len(reordered_ids):,} bundles were passed after a restart", flush=True)
            violations += checker.find_priority_violations(reordered_ids)
        commands = read_commands(system.run_directory)
        violations += find_command_violations(history, commands, options.speed)
        run_config = load_current_input(system.run_directory) if commands else system.run_config
        violations += checker.find_violations(ArrivalBound(run_config).find_earliest_arrival)
        del run_config  # it may map files of a disk that is about to be unmounted
        violations += [Violation("no-exception", text) for text in system.testbed.take_exceptions()]
        refusals = RefusalChecker(system.run_config, read_ledger, system.list_full_intervals)
        if _is_verdict_expected(system, exit_status, outcomes, has_damage=options.damage):
            violations += refusals.find_violations(history)
        else:  # the ledger may be missing
            violations.append(Violation("audit", f"exit status {exit_status}; see logs/stop.txt"))
        if not outcomes["delivered"]:
            violations.append(Violation("progress", "no bundle was delivered"))
        system.keeps_stores = bool(violations)
    result = {
        "faults": injector.counts,
        "outcomes": outcomes,
        "refusals": refusals.cause_counts,
        "commands": count_commands(history),
        "outages": injector.host_faults.outages,
        "violations": violations,
    }
    (options.out / "result.json").write_text(json.dumps(result, indent=1))
    return result


def main() -> int:
    options = parse_options()
    if options.failover:
        enter_private_network()
    result = run_check(options)
    if outages := result["outages"]:
        seconds = statistics.median(outages), max(outages)
        print("served after the timeout: median {:.1f} s, at most {:.1f} s".format(*seconds))
    for section in ("faults", "outcomes", "refusals", *["commands"] * options.commands):
        counts = ", ".join(f"{name} {count:,}" for name, count in sorted(result[section].items()))
        print(f"{section}: {counts}")
    violation_counts = Counter()
    for promise, detail in result["violations"]:
        violation_counts[promise] += 1
        if violation_counts[promise] <= MAX_EXAMPLE_COUNT:
            print(f"{promise}: {detail}")
    print(f"FAILED: {dict(violation_counts)}" if violation_counts else "All promises held.")
    return int(bool(violation_counts))


if __name__ == "__main__":
    sys.exit(main())
