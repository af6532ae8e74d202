"""Reading a ports file, and the ports that apply without one."""

from ipaddress import IPv4Address
from pathlib import Path
from typing import Any

import msgspec

from lighttime.plan.document import raise_problems
from lighttime.plan.errors import InputError
from lighttime.plan.model import Plan
from lighttime.plan.toml_file import read_toml
from lighttime.scenario.nodes import NodeResolver
from lighttime.tuner.export.ports import PORTS, HopPort, PortAllocator, PortsFile, Program


class _TopLevel(msgspec.Struct):
    ports: list[Any] = []
    program: Program | None = None


def parse_address(name: str, text: str) -> IPv4Address:
    try:
        return IPv4Address(text)
    except ValueError as error:
        raise InputError(f"{name}: expected an IPv4 address, got {text!r}") from error


def find_port_links(plan: Plan, resolver: NodeResolver, port: HopPort) -> list[int]:
    hop = resolver.find_node(port.source), resolver.find_node(port.destination)
    if links := plan.find_links(*hop):
        return links
    raise InputError(f"the plan has no link {plan.format_hop(*hop)}")


def assign_default_ports(plan: Plan) -> PortsFile:
    """Give each node one target port, and each hop one listening port."""
    hops = sorted({*zip(plan.link_source.tolist(), plan.link_destination.tolist(), strict=True)})
    if len(plan.nodes) + len(hops) > len(PORTS):
        raise InputError(f"{len(hops):,} hops exceed the default port range; use --ports")
    allocator = PortAllocator(plan, len(plan.nodes))
    for source, destination in hops:
        allocator.allocate_port(source, destination, PORTS[destination])
    return PortsFile(allocator.ports)


def read_ports_file(path: Path, plan: Plan, listen_address: IPv4Address) -> PortsFile:
    """Raise one `InputError` that lists every problem with its line."""
    document, resolver = read_toml(path), NodeResolver(plan.nodes)
    top_level = document.convert_struct(document.data, _TopLevel) or _TopLevel()
    if not top_level.ports:
        document.report_problem(("ports",), "expected at least one [[ports]] table")
    ports: dict[int, HopPort] = {}
    for index, table in enumerate(top_level.ports):
        if not (port := document.convert_struct(table, HopPort, ("ports", index))):
            continue
        try:
            find_port_links(plan, resolver, port)
            target_address = parse_address("target_address", port.target_address)
            if listen_address.is_loopback and not target_address.is_loopback:
                raise InputError(f"target_address {target_address} needs a non-loopback --address")
            if ports.setdefault(port.listen_port, port) is not port:
                raise InputError(f"listen_port {port.listen_port} is used twice")
        except InputError as error:
            document.report_problem(("ports", index), str(error))
    raise_problems(document.problems)
    return PortsFile(list(ports.values()), top_level.program)
