"""The hosts file of `run --hosts`, `resume --hosts` and `tune --hosts`."""

import ipaddress
import os
import socket
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any

import msgspec

from lighttime.cluster.placement.layout import DEFAULT_FAILOVER_TIMEOUT, HostEntry
from lighttime.plan.constants import SECOND
from lighttime.plan.document import Document, raise_problems
from lighttime.plan.toml_file import read_toml
from lighttime.transport.cluster_key import KEY_COMMAND, ensure_user_key, read_key


class _TopLevel(msgspec.Struct):
    hosts: list[Any]
    key_file: str | None = None
    mirror: bool = True
    failover_timeout: Annotated[int, msgspec.Meta(extra={"unit": "duration"})] = (
        DEFAULT_FAILOVER_TIMEOUT
    )


@dataclass(frozen=True)
class HostsFile:
    hosts: list[HostEntry]  # with names and numeric addresses; those with `voter_only` last
    key_file: Path
    mirror: bool
    failover_timeout: int = DEFAULT_FAILOVER_TIMEOUT

    def list_workers(self) -> list[HostEntry]:
        """Return the hosts that may get nodes, mirrors or trials."""
        return [host for host in self.hosts if not host.voter_only]


def resolve_address(address: str) -> str:
    """Return the numeric form of a host name, preferring IPv4. Raise OSError or UnicodeError."""
    return str(min(socket.getaddrinfo(address, None, type=socket.SOCK_STREAM))[4][0])


def is_loopback(numeric_address: str) -> bool:
    return ipaddress.ip_address(numeric_address).is_loopback


def _read_host(document: Document, table: object, index: int) -> HostEntry | None:
    entry = document.convert_struct(table, HostEntry, ("hosts", index))
    if entry is None:
        return None
    try:
        address = resolve_address(entry.address.strip())
    except (OSError, UnicodeError) as error:
        hint = "; give the port with the key `port`" if ":" in entry.address else ""
        document.report_problem(
            ("hosts", index, "address"), f"cannot resolve address {entry.address!r}: {error}{hint}"
        )
        return None
    name = entry.name or f"{entry.address.strip()}:{entry.port}"
    return msgspec.structs.replace(entry, address=address, name=name)


def _check_hosts(document: Document, hosts: dict[int, HostEntry], has_key_file: bool) -> None:
    seen: set[object] = set()
    has_remote_host = not all(is_loopback(host.address) for host in hosts.values())
    for index, host in hosts.items():
        problem = ""
        if seen & {host.name, (host.address, host.port)}:
            problem = "repeats the name, or the address and port, of an earlier host"
        elif is_loopback(host.address) and has_remote_host:
            problem = f"has the loopback address {host.address}, which other hosts cannot reach"
        elif not (is_loopback(host.address) or has_key_file or host.ssh):
            problem = (
                f"is not on loopback, so `key_file` is required; create a key with: {KEY_COMMAND}"
            )
        if problem:
            document.report_problem(("hosts", index), f"host {host.name!r} {problem}")
        seen |= {host.name, (host.address, host.port)}


def read_hosts_file(path: Path) -> HostsFile:
    """Raise one `InputError` that lists every problem with its line."""
    document = read_toml(path)
    top_level = document.convert_struct(document.data, _TopLevel) or _TopLevel([])
    entries = (_read_host(document, table, index) for index, table in enumerate(top_level.hosts))
    hosts = {index: entry for index, entry in enumerate(entries) if entry is not None}
    _check_hosts(document, hosts, bool(top_level.key_file))
    if not top_level.hosts:
        document.report_problem(("hosts",), "expected at least one [[hosts]] table")
    elif hosts and all(host.voter_only for host in hosts.values()):
        document.report_problem(("hosts",), "expected at least one host without `voter_only`")
    if top_level.failover_timeout < SECOND:
        document.report_problem(("failover_timeout",), "failover_timeout: expected at least 1 s")
    raise_problems(document.problems)
    key_name = top_level.key_file
    key_file = path.parent / os.path.expanduser(key_name) if key_name else ensure_user_key()
    read_key(key_file)
    key_file = key_file.parent.resolve() / key_file.name  # the working directory may be renamed
    sorted_hosts = sorted(hosts.values(), key=lambda host: host.voter_only)
    return HostsFile(sorted_hosts, key_file, top_level.mirror, top_level.failover_timeout)
