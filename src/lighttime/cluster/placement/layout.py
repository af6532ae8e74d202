"""Which host runs each node of a run, and which hosts hold its mirrors."""

from collections import Counter
from collections.abc import Callable, Mapping
from typing import Annotated, Final, Literal

import msgspec

from lighttime.migrations.run_records import FORMAT_VERSION
from lighttime.plan.constants import SECOND
from lighttime.scenario.commands import Command

DEFAULT_PORT: Final = 4600
DEFAULT_FAILOVER_TIMEOUT: Final = 30 * SECOND

RUN_ID_PATTERN: Final = r"^[0-9a-f]{16}\Z"

RunId = Annotated[str, msgspec.Meta(pattern=RUN_ID_PATTERN)]


class HostEntry(msgspec.Struct, frozen=True):
    """A `[[hosts]]` table of the hosts file."""

    address: Annotated[str, msgspec.Meta(min_length=1)]
    port: Annotated[int, msgspec.Meta(ge=1, le=65535)] = DEFAULT_PORT
    name: str = ""  # identifies the host's disk across `resume --hosts`; default ADDRESS:PORT
    voter_only: bool = False  # it votes on a run's epochs, and gets no node or mirror
    weight: Annotated[float, msgspec.Meta(gt=0, le=1e6)] | None = None  # default: its cores' speed
    # The remaining keys apply when no daemon answers and one is started through OpenSSH.
    ssh: str | None = None
    ssh_options: list[str] = []
    command: str = "lighttime"
    directory: str | None = None

    def get_identity(self) -> tuple[str, int, str, bool]:
        """Return the leading fields; only a launcher uses the others."""
        return self.address, self.port, self.name, self.voter_only

    def get_qualified_name(self) -> str:
        """Return a name that differs from that of a successor at another address."""
        suffix = f" at {self.address} port {self.port}"
        return self.name.removesuffix(suffix) + suffix


class HostDirectory(msgspec.Struct, frozen=True, order=True):
    """A directory that may have a run's files, and the daemon that may be able to read it."""

    address: str
    port: int
    path: str

    def is_on_host(self, host: HostEntry) -> bool:
        return (self.address, self.port) == (host.address, host.port)


class DirectoryIdentity(msgspec.Struct, frozen=True):
    """Identifies a run directory. A rename preserves `id`, and a copy or a rebuild does not."""

    id: str = ""
    machine: str = ""
    path: str = ""

    def get_voter_name(self) -> str:
        return f"run directory {self.id}"


class Layout(msgspec.Struct, frozen=True):
    """The lists other than `hosts` are indexed by node; hosts are indexes into `hosts`."""

    run_id: RunId
    node_names: list[str]
    node_hosts: list[int]
    speed: float | None = None  # plan seconds per wall second; None is `--speed max`
    hosts: list[HostEntry] = []  # empty if the run uses only the launcher's machine
    mirror_hosts: list[int] = []  # empty if logs are not mirrored
    # Empty with under three hosts. A node may replace either mirror; its log then names them.
    second_mirror_hosts: list[int] = []
    previous_mirror_hosts: list[list[int]] = []
    epoch: int = 0  # raised whenever nodes move; processes of an earlier epoch are fenced
    epoch_id: str = ""  # random; empty without hosts
    directory: DirectoryIdentity = DirectoryIdentity()  # whose launcher began this epoch
    has_stores: bool = False  # the clock has started in an earlier epoch
    required_epoch: int = -1  # the last such epoch; a replica of an earlier one is out of date
    epoch_format: int = FORMAT_VERSION  # of the release that began it; only `migrations` reads it
    # A node has committed under the clock in an earlier epoch, so none may be recomputed.
    has_confirmed_frames: bool = False
    had_witnessed_mirrors: bool = False  # a host mirrored itself beside others in an earlier epoch
    is_forced: bool = False  # `resume --force` began this or an earlier epoch, so the audit fails
    failover_timeout: int = DEFAULT_FAILOVER_TIMEOUT  # wall nanoseconds
    # Set only if a failover began this epoch: the `epoch_id` of the last that a command began.
    base_epoch_id: str = ""
    lost_hosts: list[HostEntry] = []  # removed by failovers; they rejoin once they answer
    retired_hosts: list[HostEntry] = []  # omitted or replaced by `resume --hosts`; none rejoins
    used_directories: list[HostDirectory] = []  # see `run_daemons.list_used_directories`
    home_hosts: list[str] = []  # the name of each node's preferred host; empty means `node_hosts`
    commands: tuple[Command, ...] = ()  # that the voters chose in earlier epochs
    start_counts: list[int] = []  # `NodeStatus.start_count` when this epoch was proposed

    def is_failover_of(self, layout: "Layout") -> bool:
        """Return whether failovers alone have led from the epoch of `layout` to this one."""
        base_epoch_id = layout.base_epoch_id or layout.epoch_id
        return self.epoch > layout.epoch and "" != self.base_epoch_id == base_epoch_id

    def list_members(self) -> list[HostEntry]:
        """Return all hosts that a failover may use."""
        return [*self.hosts, *self.lost_hosts]

    def list_copy_holders(self) -> list[HostEntry]:
        """Return every host that may have a replica, a capture or evidence of a commit.

        The result begins with `hosts`, so it has their indexes. The others need not answer.
        """
        return [*self.list_members(), *self.retired_hosts]

    def has_voters(self) -> bool:
        """Return whether `resume` needs a majority. An unpaced run can be recomputed instead."""
        return bool(self.hosts) and self.speed is not None

    def get_nodes(self, host: int) -> list[int]:
        return [node for node, node_host in enumerate(self.node_hosts) if node_host == host]

    def list_replica_hosts(self) -> list[int]:
        return sorted({*self.node_hosts, *self.mirror_hosts, *self.second_mirror_hosts})

    def list_essential_hosts(self) -> list[int]:
        """Return the hosts with a replica that every commit of its node needs."""
        return sorted({*self.node_hosts, *([] if self.second_mirror_hosts else self.mirror_hosts)})

    def get_replica_hosts(self, node: int) -> list[int]:
        """Return the host of the store of `node`, and then those of its mirrors."""
        return [self.node_hosts[node], *self.get_mirrors(node)]

    def get_mirrors(self, node: int) -> list[int]:
        """Return the hosts of the mirrors with which `node` begins this epoch."""
        return [*self.mirror_hosts[node : node + 1], *self.second_mirror_hosts[node : node + 1]]

    def list_spare_hosts(self, node: int) -> list[int]:
        """Return the hosts that may replace a mirror of `node`, in its order of preference."""
        worker_count = sum(not host.voter_only for host in self.hosts)
        hosts = list_mirror_candidates(node, self.node_hosts[node], worker_count)
        return [h for h in hosts if self.second_mirror_hosts and h not in self.get_mirrors(node)]

    def get_previous_mirrors(self, node: int) -> list[int]:
        return self.previous_mirror_hosts[node] if self.previous_mirror_hosts else []

    def get_address(self, host: int) -> tuple[str, int]:
        return self.hosts[host].address, self.hosts[host].port

    def get_host_name(self, host: int) -> str:
        return self.hosts[host].name if self.hosts else "localhost"

    def describe_node(self, node: int) -> str:
        location = f" on {self.get_host_name(self.node_hosts[node])}" if self.hosts else ""
        return f"node {self.node_names[node]}{location}"


def _map_entries(layout: Layout, convert_entry: Callable[[HostEntry], HostEntry]) -> Layout:
    return msgspec.structs.replace(
        layout,
        hosts=list(map(convert_entry, layout.hosts)),
        lost_hosts=list(map(convert_entry, layout.lost_hosts)),
        retired_hosts=list(map(convert_entry, layout.retired_hosts)),
    )


def strip_launcher_keys(layout: Layout) -> Layout:
    """Return `layout` as hosts store it, without weights and OpenSSH arguments."""
    return _map_entries(layout, lambda host: HostEntry(*host.get_identity()))


def restore_launcher_keys(layout: Layout, entries: list[HostEntry]) -> Layout:
    """OpenSSH arguments are executed, so they come from `entries` and never from a daemon."""
    known = {entry.name: entry for entry in entries}
    return _map_entries(
        strip_launcher_keys(layout),
        lambda host: msgspec.structs.replace(
            known.get(host.name, host),
            address=host.address,
            port=host.port,
            voter_only=host.voter_only,
        ),
    )


def list_host_directories(hosts: list[HostEntry], paths: Mapping[str, str]) -> list[HostDirectory]:
    """`paths` is by host name."""
    return [HostDirectory(h.address, h.port, paths[h.name]) for h in hosts if paths.get(h.name)]


def list_omitted_hosts(
    layout: Layout, hosts: list[HostEntry], directories: Mapping[str, str] | None = None
) -> list[HostEntry]:
    """Return the copy holders of `layout` whose address no entry of `hosts` has.

    One whose name is listed gets a qualified name, and its entry of `Manifest.host_directories`.
    """
    successors, addresses = {h.name: h for h in hosts}, {(h.address, h.port) for h in hosts}

    def rename_replaced_host(host: HostEntry) -> HostEntry:
        if (successor := successors.get(host.name)) is None:
            return host
        has_same_disk = (successor.ssh, successor.directory) == (host.ssh, host.directory)
        return msgspec.structs.replace(
            host,
            name=host.get_qualified_name(),
            ssh=None if has_same_disk else host.ssh,
            directory=(directories or {}).get(host.name, host.directory),
        )

    holders = layout.list_copy_holders()
    return [rename_replaced_host(h) for h in holders if (h.address, h.port) not in addresses]


class Origin(msgspec.Struct, frozen=True):
    """Where and when a run was started, by which a user who lost its directory recognizes it."""

    machine: str = ""
    directory: str = ""
    start_time: float = 0  # Unix time at which the command began


class Assignment(msgspec.Struct, frozen=True):
    """One host's part in a run."""

    layout: Layout
    host: int
    origin: Origin = Origin()
    format_version: Literal[4] = 4

    def get_nodes(self) -> list[int]:
        return self.layout.get_nodes(self.host)


def list_mirror_candidates(node: int, host: int, host_count: int) -> list[int]:
    """Return the hosts other than `host`, in an order that spreads its nodes' mirrors.

    The last host left mirrors itself.
    """
    count = max(1, host_count - 1)
    return [(host + 1 + (node + index) % count) % host_count for index in range(count)]


def choose_mirror_host(node: int, host: int, host_count: int) -> int:
    return list_mirror_candidates(node, host, host_count)[0]


def _relocate_mirrors(
    candidates: list[int], kept: list[int], holders: list[int], idle_hosts: set[int]
) -> list[int]:
    """Return up to two of `candidates`, preferably of `holders` and then of the `kept` mirrors.

    One of `idle_hosts` takes the second mirror if it leads `candidates`, which gives it a share.
    """
    hosts = sorted(candidates, key=lambda host: (host not in holders, host not in kept))[:2]
    if len(hosts) == 2 and candidates[0] in idle_hosts.difference(hosts):
        hosts[1] = candidates[0]
    return hosts


def relocate_nodes(
    layout: Layout,
    hosts: list[HostEntry],
    store_holders: list[list[int]],
    mirror_holders: list[list[int]],
) -> Layout:
    """Return the next epoch's placement on `hosts`, given who has each node's current replicas.

    Nodes and mirrors stay on hosts whose names remain. The nodes of each other host move together,
    which preserves their groups, to the host that has the fewest nodes. A node goes to another
    host only if that has its store. The hosts with `voter_only` are last in `hosts`.
    """
    layout = msgspec.structs.replace(layout, epoch=layout.epoch + 1, epoch_format=FORMAT_VERSION)
    if not layout.hosts:
        return layout
    indexes = {host.name: index for index, host in enumerate(hosts) if not host.voter_only}
    kept = {
        old: indexes[host.name] for old, host in enumerate(layout.hosts) if host.name in indexes
    }
    node_counts = Counter(kept[host] for host in layout.node_hosts if host in kept)
    targets = dict(kept)
    for host, node_count in Counter(layout.node_hosts).most_common():
        if host not in kept:
            targets[host] = min(range(len(indexes)), key=node_counts.__getitem__)
            node_counts[targets[host]] += node_count
    node_hosts = [
        holders[0] if holders and targets[host] not in holders else targets[host]
        for host, holders in zip(layout.node_hosts, store_holders, strict=True)
    ]
    idle_hosts = set(indexes.values()).difference(map(kept.get, layout.list_replica_hosts()))
    mirrors = [
        _relocate_mirrors(
            list_mirror_candidates(node, node_hosts[node], len(indexes)),
            [kept[host] for host in layout.get_mirrors(node) if host in kept],
            mirror_holders[node],
            idle_hosts,
        )
        for node in range(len(layout.mirror_hosts))
    ]
    return msgspec.structs.replace(
        layout,
        hosts=hosts,
        node_hosts=node_hosts,
        mirror_hosts=[item[0] for item in mirrors],
        second_mirror_hosts=[host for item in mirrors for host in item[1:]],
        previous_mirror_hosts=[
            [host for host in holders if host not in item]
            for item, holders in zip(mirrors, mirror_holders, strict=False)
        ],
        had_witnessed_mirrors=layout.had_witnessed_mirrors
        or (layout.mirror_hosts == layout.node_hosts and len(layout.hosts) > 1),
    )
