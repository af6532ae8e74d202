"""All hosts of one epoch of a run, operated in parallel."""

import subprocess
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Final, Self, TypeVar

from lighttime.cluster.errors import DiskFullTimeoutError
from lighttime.cluster.host import Host, HostStatus, find_latest_pace
from lighttime.cluster.local.host_state import NodeStatus, compute_initial_elapsed_time
from lighttime.cluster.local.local_host import LocalHost
from lighttime.cluster.manifest import Manifest, RunError
from lighttime.cluster.placement.layout import Layout
from lighttime.cluster.remote.remote_host import RemoteHost
from lighttime.emulator.context import PHASE_CLOSED, PHASE_RUNNING
from lighttime.transport.cluster_key import read_key
from lighttime.transport.retry_log import RetryLog

ResultT = TypeVar("ResultT")

_MAX_CLOCK_OFFSET_NS: Final = 5_000_000


def merge_node_statuses(layout: Layout, statuses: list[HostStatus]) -> list[NodeStatus]:
    """Return the status of each node; it has default values if its host did not report it."""
    nodes = [NodeStatus(node) for node in range(len(layout.node_names))]
    for status in statuses:
        if status.epoch == layout.epoch:
            for node in status.nodes:
                nodes[node.node] = node
    return nodes


def describe_outdated_directory(layout: Layout) -> str:
    return (
        "this run directory is out of date, because the run was resumed from another one; use "
        f"that one, or `lighttime resume NEW_DIRECTORY --hosts FILE --run-id {layout.run_id}`"
    )


def describe_takeover(layout: Layout, statuses: list[HostStatus]) -> str:
    """Say how a launcher with another run directory has superseded `layout`, or return ""."""
    if any(status.is_removed for status in statuses):
        return "the run was collected into another run directory, and the hosts have deleted it"
    if any(
        status.epoch > layout.epoch
        or (status.epoch == layout.epoch and status.epoch_id != layout.epoch_id)
        for status in statuses
    ):
        return describe_outdated_directory(layout)
    if any(status.known_epoch > layout.epoch for status in statuses):
        return (
            "the voters have chosen a later epoch. If a `resume` of this directory was "
            f"interrupted, repeat it. Otherwise {describe_outdated_directory(layout)}"
        )
    return ""


def have_replica_hosts_ended(layout: Layout, statuses: list[HostStatus]) -> bool:
    """Return whether a launcher has ended the processes of all replicas, after the nodes closed."""
    replica_statuses = [statuses[index] for index in layout.list_essential_hosts()]
    return all(
        s.epoch == layout.epoch and not (s.is_active or s.is_standby) for s in replica_statuses
    ) and all(node.phase == PHASE_CLOSED for node in merge_node_statuses(layout, statuses))


class Deployment:
    def __init__(self, layout: Layout, hosts: Sequence[Host]) -> None:
        self.layout = layout
        self.hosts = hosts
        self._executor = ThreadPoolExecutor(len(hosts))
        self._retry_logs: dict[str, RetryLog] = {}

    @classmethod
    def connect(cls, layout: Layout, key: bytes) -> Self:
        return cls(layout, [RemoteHost(entry, key, layout.run_id) for entry in layout.hosts])

    @classmethod
    def open(
        cls,
        run_directory: Path,
        manifest: Manifest,
        spare_supervisor: subprocess.Popen[bytes] | None = None,
    ) -> Self:
        layout = manifest.layout
        if layout.hosts:
            return cls.connect(layout, read_key(Path(manifest.key_file)))
        return cls(layout, [LocalHost(run_directory, layout.run_id, None, spare_supervisor)])

    def map_hosts(self, operation: Callable[[int, Host], ResultT]) -> list[ResultT]:
        """Call `operation(index, host)` for all hosts. After all return, raise the first error."""
        futures = [self._executor.submit(operation, *item) for item in enumerate(self.hosts)]
        for future in futures:
            future.exception()
        return [future.result() for future in futures]

    def notify_hosts(self, operation: Callable[[int, Host], object]) -> None:
        """Like `map_hosts`, but skip the hosts that are unreachable or do not know the run."""

        def notify_host(index: int, host: Host) -> None:
            request = f"{operation.__name__} on host {self.layout.get_host_name(index)}"
            retry_log = self._retry_logs.setdefault(request, RetryLog(request))
            try:
                operation(index, host)
            except DiskFullTimeoutError:
                raise
            except (OSError, RunError) as error:
                retry_log.record_failure(error)
            else:
                retry_log.record_success()

        self.map_hosts(notify_host)

    def remove_run(self, kept_names: Sequence[str] = ()) -> None:
        """Delete the run's files on the daemons that answer, except on the hosts `kept_names`."""

        def remove_run(_: int, host: Host) -> None:
            if isinstance(host, RemoteHost) and host.entry.name not in kept_names:
                host.remove_run()

        self.notify_hosts(remove_run)

    def poll_hosts(self, *, inspect_processes: bool = False) -> list[HostStatus]:
        def poll_host(index: int, host: Host) -> HostStatus:
            try:
                status = host.get_status(inspect_processes=inspect_processes)
            except (OSError, RunError) as error:
                return HostStatus(connection_error=str(error) or repr(error))
            name = self.layout.get_host_name(index)
            if status.epoch == self.layout.epoch and status.host_name != name:
                return HostStatus(connection_error=f"host {status.host_name} has its address")
            return status

        return self.map_hosts(poll_host)

    def collect_stacks(self) -> str:
        def collect_host_stacks(index: int, host: Host) -> str:
            try:
                return host.collect_stacks()
            except (OSError, RunError) as error:
                return f"== host {self.layout.get_host_name(index)}\nno stack: {error}\n\n"

        return "".join(self.map_hosts(collect_host_stacks))

    def synchronize_pace(
        self, statuses: list[HostStatus], agree_on_start: Callable[[], bool]
    ) -> None:
        """Give a paced run's wall clock to the hosts that lack it or are behind.

        A delayed message can only make a copy late, so they copy the most advanced clock. If no
        host has one, it starts at the nodes' latest plan time once all nodes are running, every
        host with a replica has recorded that, and `agree_on_start` returns True. It starts no
        earlier than the creation of a stored bundle, or later submissions would be routed first.
        """
        speed = self.layout.speed
        current = {
            i: status for i, status in enumerate(statuses) if status.epoch == self.layout.epoch
        }
        origins = {
            index: status.sample_time - status.elapsed_time
            for index, status in current.items()
            if status.elapsed_time is not None
        }
        max_origin = min(origins.values(), default=0) + _MAX_CLOCK_OFFSET_NS
        outdated = current.keys() - {index for index in origins if origins[index] <= max_origin}
        if speed is None or not outdated:
            return
        source = current[min(origins, key=origins.__getitem__)] if origins else HostStatus()
        nodes = merge_node_statuses(self.layout, statuses)
        if source.elapsed_time is None and (
            any(node.phase < PHASE_RUNNING for node in nodes)
            or not self._record_service(current)
            or not agree_on_start()
        ):
            return
        initial_time = compute_initial_elapsed_time(
            nodes, find_latest_pace(current.values(), speed)
        )

        def set_elapsed_time(index: int, host: Host) -> None:
            if index in outdated:
                host.set_elapsed_time(self.layout.epoch, source.get_elapsed_time() or initial_time)

        self.notify_hosts(set_elapsed_time)

    def _record_service(self, statuses: dict[int, HostStatus]) -> bool:
        """Return whether every host with a replica has recorded that this epoch may serve."""
        pending = set(self.layout.list_replica_hosts())

        def record_service(index: int, host: Host) -> None:
            if index in pending and index in statuses:
                host.record_service(self.layout.epoch)
                pending.remove(index)

        self.notify_hosts(record_service)
        return not pending

    def close(self) -> None:
        self._executor.shutdown()
        for host in self.hosts:
            host.close()
