"""One run of `lighttime links`, from its options to its summary."""

import os
import signal
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from ipaddress import IPv4Address
from pathlib import Path
from threading import Event
from time import time_ns
from typing import Final

import msgspec

from lighttime.analysis.summary import SUMMARY_FILE_NAME
from lighttime.emulator.capture.selection import select_capture
from lighttime.links.audit import audit_datagrams, summarize_links
from lighttime.links.comparison import compare_with_model
from lighttime.links.nodes import Nodes, copy_export
from lighttime.links.ports import assign_default_ports, read_ports_file
from lighttime.links.records import DatagramLog
from lighttime.links.relay import Clock, Relay, count_machine_overflows
from lighttime.links.summary import LinksSummary
from lighttime.links.traffic import (
    build_small_payloads,
    match_arrivals,
    read_exported_flows,
    write_traffic,
)
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.file_system import write_output
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.writer import write_files
from lighttime.tuner.export.ports import PORTS_NAME

CLOCK_NAME: Final = "clock.json"
NODES_NAME: Final = "nodes"


@dataclass(frozen=True)
class LinksOptions:
    speed: float
    address: IPv4Address
    ports_path: Path | None
    export_directory: Path | None
    start_unix_time: int | None  # None is as soon as the ports are bound
    end: int
    max_queue_time: int
    capture_selectors: list[str]


@contextmanager
def _catch_stop_signals() -> Iterator[Event]:
    event = Event()
    handlers = {
        number: signal.signal(number, lambda *_: event.set())
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
        if number != signal.SIGHUP or signal.getsignal(number) != signal.SIG_IGN  # as under nohup
    }
    try:
        yield event
    finally:
        for number, handler in handlers.items():
            signal.signal(number, handler)


def _write_json(path: Path, value: object) -> None:
    write_output(path, msgspec.json.format(msgspec.json.encode(value)) + b"\n")


def emulate_links(
    scenario: Scenario, directory: Path, options: LinksOptions, show_message: Callable[[str], None]
) -> LinksSummary:
    """Relay until `options.end` or a stop signal, and write the results to `directory`."""
    export_directory, speed = options.export_directory, options.speed
    if any(directory.glob("*")):
        raise InputError(f"{directory}: the output directory is not empty")
    if export_directory and directory.resolve().is_relative_to(export_directory.resolve()):
        raise InputError(f"{directory}: the output directory is inside --export")
    run_config = select_capture(build_run_config(scenario), options.capture_selectors)
    plan, node_directory = run_config.plan, directory / NODES_NAME
    end = min(options.end, plan.end)
    start_time = options.start_unix_time
    if start_time is not None and Clock(start_time, speed).get_plan_time(time_ns()) >= end:
        raise InputError(f"--start {start_time / SECOND:.0f}: the plan would already have ended")
    if options.ports_path:
        ports_file = read_ports_file(options.ports_path, plan, options.address)
    else:
        ports_file = assign_default_ports(plan)
    flows = []
    if export_directory:
        if not ports_file.program:
            raise InputError(f"{options.ports_path}:1: missing key 'program'")
        if ports_file.program == "hdtn" and speed != 1:
            raise InputError(f"--speed {speed:g}: HDTN stops accepting bundles under libfaketime")
        flows = read_exported_flows(export_directory, plan, ports_file.program)
    payloads = build_small_payloads(flows, end)
    with _catch_stop_signals() as stop_event, ExitStack() as stack:
        arguments = run_config, ports_file.ports, options.address, options.max_queue_time
        nodes = None
        if export_directory:
            show_message(f"Starting {len(plan.nodes):,} nodes in {node_directory}.")
            copy_export(export_directory, node_directory)
            write_traffic(node_directory, flows, payloads, end)
            nodes = stack.enter_context(Nodes(node_directory, speed, len(ports_file.ports)))
        relay = Relay(*arguments, nodes.receive_socket) if nodes else Relay(*arguments)
        stack.enter_context(relay)
        write_files(directory, {PORTS_NAME: ports_file.format_text()})
        # The open file stays readable if the script ends early.
        snmp_path = Path(f"/proc/{nodes.process_id if nodes else os.getpid()}/net/snmp")
        snmp = stack.enter_context(snmp_path.open())
        clock = nodes.start(stop_event.is_set) if nodes else Clock(start_time or time_ns(), speed)
        log = DatagramLog(run_config, directory)
        _write_json(directory / CLOCK_NAME, clock._asdict())
        show_message(
            f"Relaying the ports of {directory / PORTS_NAME} on {options.address} at "
            f"{speed:g}x. Plan time 0 is Unix time {clock.start_unix_time / SECOND:.6f}."
        )
        overflow_count = -count_machine_overflows(snmp)
        try:
            end = relay.forward_datagrams(clock, end, log, stop_event.is_set)
            overflow_count += count_machine_overflows(snmp)
            unread_count = relay.count_overflows()
            errors = {"A program ended before the relay": nodes.stop() if nodes else None}
        finally:
            records = log.close()
        errors["A datagram could not be sent"] = relay.send_error
        errors["A capture is incomplete"] = log.capture_error
        tally = audit_datagrams(run_config, records)
        summary = LinksSummary(
            scenario=scenario.name,
            seed=run_config.seed,
            speed=speed,
            plan_time_s=end / SECOND,
            promises={"link": tally.summarize_promises()["link"]},
            violations=tally.list_violations(),
            unread_datagrams=unread_count,
            socket_overflows=overflow_count,
            links=summarize_links(run_config, records, speed),
            errors=[f"{description}: {cause}" for description, cause in errors.items() if cause],
        )
        _write_json(directory / SUMMARY_FILE_NAME, summary)
    if export_directory and ports_file.program:
        arrivals = match_arrivals(node_directory, flows, clock, end)
        summary.comparison = compare_with_model(
            scenario, ports_file.program, summary, arrivals, directory
        )
        _write_json(directory / SUMMARY_FILE_NAME, summary)
    return summary
