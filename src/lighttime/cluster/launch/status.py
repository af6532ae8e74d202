"""The state of a run, as `lighttime status` and the progress bar show it."""

import contextlib
from pathlib import Path
from typing import Final, Literal

import msgspec

from lighttime.analysis.summary import read_summary
from lighttime.cluster.host import HostStatus, find_latest_pace
from lighttime.cluster.launch.deployment import Deployment, describe_takeover, merge_node_statuses
from lighttime.cluster.launch.failover_follower import list_failed_over_hosts, read_latest_manifest
from lighttime.cluster.local.host_state import HostState, NodeStatus
from lighttime.cluster.local.process_lock import is_file_locked
from lighttime.cluster.local.restarts import BACKOFF_EXIT_COUNT, describe_exit_cause
from lighttime.cluster.manifest import Manifest, get_lock_path, read_manifest
from lighttime.cluster.placement.layout import Layout
from lighttime.cluster.placement.witnesses import list_recording_witnesses
from lighttime.emulator.context import (
    PHASE_CLOSED,
    PHASE_FINISHED,
    PHASE_RUNNING,
    PHASE_STARTING,
    WAITING_FOR_STORE,
)
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.units import describe_duration, describe_size
from lighttime.scenario.commands import read_commands
from lighttime.scenario.pace import Pace

STALL_TIMEOUT_S: Final = 5.0
_HOLD_CAUSE: Final = "a `control` command, which is undecided"
PHASE_NAMES: Final = ("starting", "connecting", "running", "finished", "closed")

RunState = Literal[
    "starting",
    "running",
    "paused",  # by `control`
    "stalled",  # a host is unreachable, a process is paused or dead, or no node advances
    "stopping",
    "auditing",
    "finished",  # audited at the plan's end
    "stopped",  # audited before the plan's end
    "interrupted",  # no process is left to continue the run; `resume` does
    "failed",
]


class NodeReport(msgspec.Struct, frozen=True):
    name: str
    host: str
    pid: int | None
    phase: str
    plan_time_s: float
    stored_bytes: int
    waiting_for: str | None  # the node that is furthest behind, unless it is this one
    restart_count: int = 0  # of its process, apart from scripted crashes
    last_exit_cause: str | None = None


class RunStatus(msgspec.Struct, frozen=True):
    state: RunState
    plan_time_s: float  # the time that every node has reached
    plan_end_s: float
    traffic_end_s: float
    payload_mode: str
    speed: float | None  # the current one
    lag_s: float
    delivered_bundles: int
    delivered_bytes: int
    has_launcher: bool
    waiting_for: list[str]  # what prevents progress
    lagging_mirrors: list[str]  # each delays nobody, because another mirror commits
    failure: str
    nodes: list[NodeReport]
    command_count: int = 0
    removed_hosts: list[str] = []  # by a failover; each rejoins once its daemon answers

    def describe_progress(self) -> str:
        times = (describe_duration(time * SECOND) for time in (self.plan_time_s, self.plan_end_s))
        lag = "" if self.speed is None else f", lag {self.lag_s * 1000:,.0f} ms"
        return f"{' of '.join(times)}, delivered {describe_size(self.delivered_bytes)}{lag}"


def _describe_partition(layout: Layout, statuses: list[HostStatus], target: int) -> str:
    """Name the hosts that cannot connect to host `target`; return "" if all can."""
    errors = {
        layout.get_host_name(index): status.peer_errors[target]
        for index, status in enumerate(statuses)
        if status.epoch == layout.epoch and target in status.peer_errors
    }
    return f"unreachable from {', '.join(errors)} ({min(errors.values())})" if errors else ""


def _list_optional_hosts(layout: Layout, statuses: list[HostStatus]) -> set[int]:
    """Return the hosts without nodes, if each node runs and can commit on one of two mirrors."""
    node_hosts = set(layout.node_hosts)
    is_committing = bool(statuses) and all(
        statuses[host].elapsed_time is not None
        and not statuses[host].missing_voters
        and not any(item.awaited_hosts for item in statuses[host].mirror_statuses.values())
        for host in node_hosts
    )
    is_redundant = is_committing and layout.second_mirror_hosts
    return set(range(len(statuses))) - node_hosts if is_redundant else set()


def _describe_early_exits(process: NodeStatus) -> str:
    return (
        f"which has died {process.early_exit_count} times in a row soon after its start, last of "
        f"{describe_exit_cause(process.exit_cause)}"
    )


def _describe_stall_causes(
    layout: Layout, statuses: list[HostStatus], has_launcher: bool
) -> list[str]:
    """Name the unreachable hosts, the full disks, and the paused, dead or dying processes."""
    stall_causes = []
    optional_hosts = _list_optional_hosts(layout, statuses)
    for index, status in enumerate(statuses):
        host = f"host {layout.get_host_name(index)}"
        if index in optional_hosts:
            continue
        if status.connection_error:
            stall_causes.append(f"{host}, which does not answer ({status.connection_error})")
        elif status.epoch != layout.epoch:
            stall_causes.append(
                f"{host}, whose disk lacks this run or is old; `resume` or a failover restores it"
            )
        elif partition := _describe_partition(layout, statuses, index):
            stall_causes.append(f"{host}, which is {partition}")
        elif status.missing_voters:
            stall_causes.append(
                f"{host}, which needs `resume` because its epoch is unconfirmed without "
                f"{'; '.join(status.missing_voters)}"
            )
        elif status.is_coordinator_paused:
            stall_causes.append(f"the coordinator on {host}, which is paused")
        elif (dead := status.dead_coordinator) and dead.early_exit_count >= BACKOFF_EXIT_COUNT:
            stall_causes.append(f"the coordinator on {host}, {_describe_early_exits(dead)}")
        elif status.is_mirror_server_paused:
            stall_causes.append(f"the mirror server on {host}, which is paused")
    if problem := next(filter(None, (status.failover_problem for status in statuses)), ""):
        stall_causes.append(f"a failover, which cannot proceed: {problem}")
    for node in merge_node_statuses(layout, statuses):
        status = statuses[layout.node_hosts[node.node]]
        is_dead = not node.pid and node.phase != PHASE_CLOSED and status.epoch == layout.epoch
        # A daemon or launcher replaces a dead supervisor.
        is_supervised = status.has_supervisor or (
            status.is_active or status.is_standby if layout.hosts else has_launcher
        )
        if node.is_paused:
            stall_causes.append(
                f"{layout.describe_node(node.node)}, which is paused (pid {node.pid})"
            )
        elif disk := status.full_disks.get(node.node):
            stall_causes.append(f"{layout.describe_node(node.node)}, which needs space on {disk}")
        elif node.early_exit_count >= BACKOFF_EXIT_COUNT and (
            is_dead or node.phase < PHASE_RUNNING
        ):
            stall_causes.append(f"{layout.describe_node(node.node)}, {_describe_early_exits(node)}")
        elif is_dead and (status.is_supervisor_paused or not is_supervised):
            condition = "paused" if status.has_supervisor else "not running"
            stall_causes.append(
                f"{layout.describe_node(node.node)}, which is dead while its supervisor is "
                f"{condition}"
            )
    return stall_causes


def _describe_recovering_hosts(layout: Layout, statuses: list[HostStatus]) -> list[str]:
    descriptions = []
    for index, status in enumerate(statuses):
        if status.is_confirming:
            activity = "confirming its epoch and comparing its disk with the other hosts"
        elif any(node.phase < PHASE_RUNNING for node in status.nodes):
            activity = "starting its nodes"
        else:
            continue
        descriptions.append(f"host {layout.get_host_name(index)}, which is {activity}")
    return descriptions


def _describe_mirror_errors(layout: Layout, statuses: list[HostStatus]) -> list[str]:
    kind = "witness" if list_recording_witnesses(layout) else "mirror"
    return [
        f"{layout.describe_node(node)}, whose {kind} session keeps failing ({mirrors.error})"
        for status in statuses
        for node, mirrors in status.mirror_statuses.items()
        if mirrors.error
    ]


def _describe_lagging_mirrors(layout: Layout, statuses: list[HostStatus]) -> list[str]:
    lags: dict[str, dict[int, str]] = {}  # by host and node
    for status in statuses:
        for node, mirrors in status.mirror_statuses.items():
            for host_name, reason in mirrors.lags.items():
                lags.setdefault(host_name, {})[node] = reason
    descriptions = []
    for host_name, reasons in sorted(lags.items()):
        node, reason = min(reasons.items())
        others = f" and {len(reasons) - 1} more" if len(reasons) > 1 else ""
        name = layout.node_names[node]
        descriptions.append(f"the mirror of node {name}{others} on host {host_name}: {reason}")
    return descriptions


def _describe_blocking_node(layout: Layout, nodes: list[NodeStatus]) -> str:
    """Follow the chain of waiting nodes from one that recovers, or else is furthest behind."""
    recovering_nodes = [node for node in nodes if node.waiting_for == WAITING_FOR_STORE]
    node = min(recovering_nodes or nodes, key=lambda node: (node.phase, node.plan_time))
    visited = {-1, WAITING_FOR_STORE, node.node}
    while node.phase != PHASE_STARTING and node.waiting_for not in visited:
        node = nodes[node.waiting_for]
        visited.add(node.node)
    activity = PHASE_NAMES[node.phase]
    if node.phase == PHASE_STARTING and node.pid and layout.speed is None:
        activity = "opening its store, or waiting for the checkpoint keepers of all hosts"
    elif node.phase == PHASE_STARTING:
        activity = "opening its store" if node.pid else "not forked yet"
    elif node.waiting_for == WAITING_FOR_STORE:
        activity = "reopening its store after a scripted crash"
    elif node.waiting_for >= 0:
        activity = f"waiting for {layout.describe_node(node.waiting_for)}"
    if names := list(map(layout.get_host_name, layout.get_mirrors(node.node))):
        subject = "mirrors are" if len(names) > 1 else "mirror is"
        activity += f" (its {subject} on {' and '.join(names)})"
    return f"{layout.describe_node(node.node)}, which is {activity}"


def _classify_state(
    manifest: Manifest, statuses: list[HostStatus], phase: int, has_launcher: bool
) -> RunState | None:
    """Return the state of a run whose nodes are not expected to make progress, else None."""
    if manifest.is_audited:
        return "finished" if manifest.plan_time >= manifest.plan_end else "stopped"
    if manifest.failure or any(status.failure for status in statuses):
        return "failed"
    if phase == PHASE_CLOSED:
        return "auditing" if has_launcher else "interrupted"
    if any(status.connection_error for status in statuses):
        return None  # the nodes of an unreachable host may be running
    is_alive = any(
        s.has_supervisor or s.is_standby or any(node.pid for node in s.nodes) for s in statuses
    )
    if not has_launcher and (not is_alive or (phase == PHASE_FINISHED and manifest.layout.hosts)):
        return "interrupted"
    return None


def build_run_status(
    run_directory: Path,
    manifest: Manifest,
    statuses: list[HostStatus],
    *,
    has_launcher: bool = True,
    is_inspected: bool = False,
) -> RunStatus:
    """`is_inspected` says whether `statuses` were taken with `inspect_processes`."""
    layout = manifest.layout
    nodes = reported_nodes = manifest.closed_nodes or merge_node_statuses(layout, statuses)
    if layout.hosts:
        nodes = HostState(run_directory, layout.run_id).restore_progress(nodes)
    phase = min(node.phase for node in nodes)
    stall_causes = []
    pace, command_count = None, max((status.command_count for status in statuses), default=0)
    if layout.speed is not None:
        pace, commands = find_latest_pace(statuses, layout.speed), read_commands(run_directory)
        if len(commands) > command_count:  # the hosts are gone
            pace, command_count = Pace(layout.speed, commands).segments[-1], len(commands)
    state = _classify_state(manifest, statuses, phase, has_launcher)
    if state is None:
        if is_inspected:
            stall_causes = _describe_stall_causes(layout, statuses, has_launcher)
            stall_causes = stall_causes or _describe_mirror_errors(layout, statuses)
            stall_time = min((status.stall_time for status in statuses if status.nodes), default=0)
            if not stall_causes and stall_time > STALL_TIMEOUT_S * SECOND:
                is_held = any(status.is_held for status in statuses)
                stall_causes = [_HOLD_CAUSE if is_held else _describe_blocking_node(layout, nodes)]
        needed_hosts = set(range(len(statuses))) - _list_optional_hosts(layout, statuses)
        if stall_causes or any(statuses[host].connection_error for host in needed_hosts):
            state = "stalled"
        elif manifest.is_stopping or phase == PHASE_FINISHED:
            state = "stopping"
        else:
            outdated_hosts = {h for h in needed_hosts if statuses[h].epoch != layout.epoch}
            has_mirrors = outdated_hosts.isdisjoint(layout.list_replica_hosts())
            state = "running" if phase == PHASE_RUNNING and has_mirrors else "starting"
            if state == "running" and pace and pace.is_paused:
                state = "paused"
            if state == "starting" and is_inspected and manifest.has_started and layout.hosts:
                stall_causes = _describe_recovering_hosts(layout, statuses)
    # Only a launcher keeps the snapshot current. A node with no known progress is skipped.
    known_times = [
        node.plan_time
        for node in (nodes if has_launcher else reported_nodes)
        if node.plan_time or node.phase >= PHASE_RUNNING or not manifest.has_started
    ]
    return RunStatus(
        state=state,
        plan_time_s=min(known_times or [node.plan_time for node in nodes]) / SECOND,
        traffic_end_s=manifest.traffic_end / SECOND,
        plan_end_s=manifest.plan_end / SECOND,
        payload_mode=manifest.payload_mode,
        speed=pace.speed if pace else None,
        command_count=command_count,
        lag_s=max(node.lag for node in nodes) / SECOND,
        delivered_bundles=sum(node.delivered_count for node in nodes),
        delivered_bytes=sum(node.delivered_bytes for node in nodes),
        has_launcher=has_launcher,
        waiting_for=stall_causes,
        removed_hosts=[] if manifest.closed_nodes else [host.name for host in layout.lost_hosts],
        lagging_mirrors=_describe_lagging_mirrors(layout, statuses),
        failure=manifest.failure or next((s.failure for s in statuses if s.failure), ""),
        nodes=[
            NodeReport(
                name=layout.node_names[node.node],
                host=layout.get_host_name(layout.node_hosts[node.node]),
                pid=node.pid if node.pid and node.phase != PHASE_CLOSED else None,
                phase=PHASE_NAMES[node.phase]
                if node.pid or node.phase == PHASE_CLOSED
                else "absent",
                plan_time_s=node.plan_time / SECOND,
                stored_bytes=node.stored_bytes,
                restart_count=node.count_restarts(),
                last_exit_cause=describe_exit_cause(node.exit_cause) if node.exit_cause else None,
                waiting_for=layout.node_names[node.waiting_for]
                if node.waiting_for >= 0 and node.phase < PHASE_FINISHED
                else None,
            )
            for node in nodes
        ],
    )


def collect_run_stacks(run_directory: Path) -> str:
    """Return the Python stacks of the supervisors, mirror servers and nodes on all hosts."""
    manifest = read_manifest(run_directory)
    if manifest.in_process or manifest.closed_nodes:
        return ""
    manifest = read_latest_manifest(manifest)
    with contextlib.closing(Deployment.open(run_directory, manifest)) as deployment:
        return deployment.collect_stacks()


def _poll_latest_epoch(
    run_directory: Path, manifest: Manifest
) -> tuple[Manifest, list[HostStatus]]:
    """Follow the failovers that no launcher has recorded."""
    while True:
        with contextlib.closing(Deployment.open(run_directory, manifest)) as deployment:
            statuses = deployment.poll_hosts(inspect_processes=True)
        latest = read_latest_manifest(manifest, list_failed_over_hosts(manifest.layout, statuses))
        if latest is manifest:
            return manifest, statuses
        manifest = latest


def get_run_status(run_directory: Path) -> RunStatus:
    """Ask the run's hosts directly, so that no launcher is needed."""
    return poll_run(run_directory)[1]


def poll_run(run_directory: Path) -> tuple[Manifest, RunStatus, list[HostStatus]]:
    """Return the manifest of the latest epoch, the run's status, and those of its hosts."""
    read_manifest(run_directory)
    has_launcher = is_file_locked(get_lock_path(run_directory, "launcher"))
    is_deploying = is_file_locked(get_lock_path(run_directory, "deployment"))
    manifest = read_manifest(run_directory)  # a launcher updates it before it releases its locks
    statuses = []
    if manifest.in_process and not manifest.closed_nodes:
        state = HostState(run_directory, manifest.layout.run_id)
        nodes = state.read_statuses(manifest.layout.get_nodes(0))
        for node in nodes:
            node.phase, node.pid = (PHASE_RUNNING, node.pid) if has_launcher else (node.phase, 0)
        statuses = [HostStatus(epoch=0, nodes=nodes, has_supervisor=has_launcher)]
    elif not manifest.closed_nodes:
        stored_manifest = manifest
        manifest, statuses = _poll_latest_epoch(run_directory, manifest)
        failure = describe_takeover(manifest.layout, statuses)
        # The hosts learn of an epoch before its launcher writes it to `run.json`.
        if failure and not is_file_locked(get_lock_path(run_directory, "deployment")):
            if read_manifest(run_directory) != stored_manifest:  # by a launcher of this directory
                return poll_run(run_directory)
            manifest = msgspec.structs.replace(manifest, failure=failure)
    status = build_run_status(
        run_directory, manifest, statuses, has_launcher=has_launcher, is_inspected=not is_deploying
    )
    if manifest.is_audited:  # a node that was restarted after it had closed reports no deliveries
        with contextlib.suppress(InputError):
            summary = read_summary(run_directory)
            status = msgspec.structs.replace(
                status,
                delivered_bundles=summary.bundles.delivered,
                delivered_bytes=summary.bytes.delivered,
            )
    return manifest, status, statuses
