"""Creates a run's directory, and brings its hosts to the manifest's epoch."""

import contextlib
import os
import secrets
from dataclasses import replace
from functools import partial
from pathlib import Path

import msgspec

from lighttime.client.endpoints import ENDPOINTS_FILE_NAME, Endpoints
from lighttime.cluster.consensus.directory_voter import create_directory_identity
from lighttime.cluster.durable_files import write_record
from lighttime.cluster.errors import retry_on_full_disk
from lighttime.cluster.host import Host
from lighttime.cluster.launch.deployment import Deployment
from lighttime.cluster.launch.preflight import PreflightResult, ResourceModel, check_resources
from lighttime.cluster.launch.voters import Voters
from lighttime.cluster.local.host_state import CONTROL_DIRECTORY_NAME, HostState
from lighttime.cluster.local.resources import Machine
from lighttime.cluster.manifest import (
    MANIFEST_NAME,
    Manifest,
    RunError,
    update_manifest,
    write_manifest,
)
from lighttime.cluster.placement.failover import can_attach_launcher
from lighttime.cluster.placement.groups import choose_groups
from lighttime.cluster.placement.layout import (
    Assignment,
    HostEntry,
    Layout,
    Origin,
    choose_mirror_host,
    strip_launcher_keys,
)
from lighttime.cluster.placement.mirrors import place_mirrored_nodes, place_second_mirrors
from lighttime.cluster.placement.nodes import place_nodes
from lighttime.cluster.placement.witnesses import list_recording_witnesses
from lighttime.cluster.remote.bootstrap import reach_daemons
from lighttime.cluster.remote.hosts_file import HostsFile
from lighttime.cluster.remote.remote_host import DaemonClient, RemoteHost
from lighttime.emulator.load_forecast import LoadForecast
from lighttime.plan.directory_pin import pin_directory
from lighttime.plan.document import raise_problems
from lighttime.plan.errors import InputError
from lighttime.plan.file_system import sync_tree
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.run_config_files import load_run_config, save_run_config
from lighttime.store.file_io import create_directory
from lighttime.transport.cluster_key import read_key


class SilentHostsError(InputError):
    """Some daemons do not answer, but the run continues, so a launcher can still attach."""


def hold_daemons(
    resources: contextlib.ExitStack, hosts: list[HostEntry], key: bytes
) -> list[Machine]:
    """Reach or start the daemons of `hosts`, and keep them from exiting until `resources` close."""
    clients = [resources.enter_context(contextlib.closing(DaemonClient(h, key))) for h in hosts]
    return reach_daemons(clients, key)


def _can_attach_launcher(directory: Path, manifest: Manifest, key: bytes) -> bool:
    """An attached launcher vouches for no restarted voter, so the others must be a majority."""
    layout = manifest.layout
    if manifest.failure or not (manifest.is_deployed or layout.base_epoch_id):
        return False
    with (
        contextlib.closing(Deployment.connect(layout, key)) as deployment,
        contextlib.closing(Voters.open_for_launcher(directory, manifest)) as voters,
    ):
        is_live = can_attach_launcher(layout, deployment.poll_hosts())
        return is_live and voters.survey_voters().has_majority()


def select_recorded_hosts(
    directory: Path, manifest: Manifest, daemon_problems: dict[str, str]
) -> HostsFile | None:
    """Return None if the manifest's epoch can keep its hosts. `daemon_problems` is by host name.

    An unpaced run that was not stopped omits those without nodes that do not answer.
    """
    layout, key = manifest.layout, read_key(Path(manifest.key_file))
    problems = {
        index: daemon_problems[host.name]
        for index, host in enumerate(layout.hosts)
        if host.name in daemon_problems
    }
    if problems and _can_attach_launcher(directory, manifest, key):
        names = ", ".join(map(layout.get_host_name, problems))
        raise SilentHostsError(f"no daemon answers on {names}; the others continue the run")
    is_stopped = manifest.is_stopping and not manifest.has_finished
    if layout.speed is not None or is_stopped or problems.keys() & layout.node_hosts:
        raise_problems(list(problems.values()))
    hosts = [host for index, host in enumerate(layout.hosts) if index not in problems]
    return (
        HostsFile(hosts, Path(manifest.key_file), True, layout.failover_timeout)
        if problems
        else None
    )


def create_layout(
    run_config: RunConfig,
    model: ResourceModel,
    hosts_file: HostsFile | None,
    machines: list[Machine],
) -> Layout:
    """Use the first host that the run fits or, if none does or one states a weight, all hosts.

    All hosts vote, and can take over nodes. `machines` are those of `hosts_file.hosts`.
    """
    names = [node.name for node in run_config.plan.nodes]
    run_id = secrets.token_hex(8)
    layout = Layout(run_id, names, [0] * len(names), run_config.speed)
    if hosts_file is None:
        return layout
    hosts = hosts_file.list_workers()
    timeout = hosts_file.failover_timeout
    layout = msgspec.structs.replace(layout, hosts=hosts_file.hosts, failover_timeout=timeout)
    weights = _weigh_hosts(hosts, machines[: len(hosts)])
    has_weights = any(host.weight for host in hosts)
    is_mirrored = hosts_file.mirror and len(hosts) > 1 and run_config.speed is not None

    def is_acceptable(node_hosts: list[int]) -> bool:
        if has_weights:
            return len(set(node_hosts)) == len(hosts)
        # Only the nodes count, and an unpaced layout has no witnesses.
        candidate = msgspec.structs.replace(layout, node_hosts=node_hosts, speed=None)
        result = check_machines(model, candidate, machines)
        return not result.problems and not result.warnings

    mirror_hosts: list[int] = []
    single_host_placements = ([index] * len(names) for index in range(len(hosts)))
    if node_hosts := next(filter(is_acceptable, single_host_placements), None):
        if is_mirrored:
            mirror_hosts = [choose_mirror_host(*item, len(hosts)) for item in enumerate(node_hosts)]
    else:
        forecast = LoadForecast(run_config)
        groups = choose_groups(forecast, weights, is_acceptable)
        if is_mirrored:
            node_hosts, mirror_hosts = place_mirrored_nodes(forecast, groups, weights)
        else:
            node_hosts = place_nodes(forecast, groups, weights)
    return msgspec.structs.replace(
        layout,
        node_hosts=node_hosts,
        mirror_hosts=mirror_hosts,
        second_mirror_hosts=place_second_mirrors(node_hosts, mirror_hosts, len(hosts)),
    )


def create_resource_model(run_config: RunConfig) -> ResourceModel:
    plan = replace(run_config.plan, contacts=run_config.actual)  # outages fill the stores
    is_paced = run_config.speed is not None
    return ResourceModel(
        plan, run_config.payload_mode, run_config.settings, is_paced, run_config.revisions
    )


def place_on_hosts(input_directory: Path, hosts_file: HostsFile) -> list[str]:
    """Return the name of the host on which a new run would place each node."""
    run_config = load_run_config(input_directory)
    with contextlib.ExitStack() as resources:
        machines = hold_daemons(resources, hosts_file.hosts, read_key(hosts_file.key_file))
    layout = create_layout(run_config, create_resource_model(run_config), hosts_file, machines)
    return list(map(layout.get_host_name, layout.node_hosts))


def _weigh_hosts(hosts: list[HostEntry], machines: list[Machine]) -> list[float]:
    """Return each host's share of the load, scaled to the hosts' total of reference cores."""
    capacities = [machine.core_count * machine.core_speed for machine in machines]
    weights = [host.weight or capacity for host, capacity in zip(hosts, capacities, strict=True)]
    return [weight * sum(capacities) / sum(weights) for weight in weights]


def create_origin(run_directory: Path, start_time: float) -> Origin:
    directory = os.fsencode(os.path.abspath(run_directory)).decode(errors="replace")
    return Origin(os.uname().nodename, directory, start_time)


def create_manifest(
    run_config: RunConfig, layout: Layout, origin: Origin, hosts_file: HostsFile | None
) -> Manifest:
    return Manifest(
        layout=layout,
        plan_end=run_config.plan.end,
        payload_mode=run_config.payload_mode,
        origin=origin,
        traffic_end=max((flow.end for flow in run_config.plan.flows), default=0),
        key_file=str(hosts_file.key_file) if hosts_file else "",
        is_deployed=False,
    )


def check_machines(
    model: ResourceModel, layout: Layout, machines: list[Machine]
) -> PreflightResult:
    combined = PreflightResult()
    witness_hosts = list_recording_witnesses(layout)
    for index in sorted({*layout.list_replica_hosts(), *witness_hosts}):
        mirror_count = (layout.mirror_hosts + layout.second_mirror_hosts).count(index)
        session_counts = mirror_count, witness_hosts.count(index)
        estimate = model.estimate_nodes(layout.get_nodes(index), *session_counts)
        name = f"host {layout.get_host_name(index)}" if layout.hosts else "this machine"
        result = check_resources(estimate, machines[index], name)
        combined.problems.extend(result.problems)
        combined.warnings.extend(result.warnings)
    return combined


def check_run_directory(run_directory: Path) -> None:
    """Raise `InputError` unless `run_directory` is absent or empty."""
    if (run_directory / MANIFEST_NAME).exists():
        raise InputError(
            f"{run_directory}: already holds a run; choose another directory, or continue that "
            "run with `lighttime resume`"
        )
    if run_directory.exists() and (not run_directory.is_dir() or any(run_directory.iterdir())):
        raise InputError(f"{run_directory}: exists and is not an empty directory")


def lock_run_directory(resources: contextlib.ExitStack, run_directory: Path) -> Path:
    """Create and pin `run_directory`. Of several concurrent calls, one succeeds."""
    try:
        create_directory(run_directory)
        directory = resources.enter_context(pin_directory(run_directory))
        (directory / CONTROL_DIRECTORY_NAME).mkdir()
    except OSError as error:
        raise InputError(f"{run_directory}: cannot create a run here: {error.strerror}") from error
    return directory


def write_run_files(run_directory: Path, run_config: RunConfig, manifest: Manifest) -> None:
    save_run_config(run_config, run_directory / "input", sync=True)
    sync_tree(run_directory / "input")
    if not manifest.is_rebuilt:
        layout = identify_epoch(run_directory, manifest.layout)
        manifest = msgspec.structs.replace(manifest, layout=layout)
    write_manifest(run_directory, manifest)


def identify_epoch(run_directory: Path, layout: Layout) -> Layout:
    """Give a new epoch of a run on hosts its random ID, and the directory that begins it."""
    if not layout.hosts:
        return layout
    identity = create_directory_identity(run_directory)
    return msgspec.structs.replace(layout, epoch_id=secrets.token_hex(8), directory=identity)


def has_damaged_input(host: Host) -> bool:
    return isinstance(host, RemoteHost) and host.has_damaged_input()


def create_assignment(manifest: Manifest, host_index: int) -> Assignment:
    return Assignment(strip_launcher_keys(manifest.layout), host_index, manifest.origin)


def install_epoch(run_directory: Path, manifest: Manifest, index: int, host: Host) -> None:
    """Make `host` the one with `index` in the manifest's epoch, without starting its nodes."""
    if isinstance(host, RemoteHost):
        is_empty = host.get_status().epoch < 0
        if is_empty and manifest.layout.has_voters() and manifest.is_deployed:
            raise RunError(f"host {host.entry.name} has just lost the run; repeat `resume`")
        if is_empty or host.has_damaged_input():
            host.upload_input(run_directory / "input")
    host.install_assignment(create_assignment(manifest, index))
    if manifest.is_stopping:
        host.stop_nodes(has_finished=manifest.has_finished)


def confirm_for_daemons(run_directory: Path, manifest: Manifest) -> None:
    """Let the restarted voters count, if a majority confirms the manifest's epoch."""
    if manifest.layout.has_voters():
        with contextlib.closing(Voters.open_for_launcher(run_directory, manifest)) as voters:
            voters.confirm_epoch(voters.survey_voters())


def deploy_run(
    run_directory: Path, directory: Path, manifest: Manifest, deployment: Deployment
) -> None:
    """Start whatever part of the manifest's epoch does not run.

    `directory` is the result of `open_run(run_directory)`.
    """
    layout = manifest.layout
    try:
        # Every mirror server of an earlier epoch is dead before any node of this epoch starts.
        deployment.map_hosts(partial(install_epoch, directory, manifest))
        confirm_for_daemons(directory, manifest)
        update_manifest(run_directory, layout.epoch, layout.run_id, is_deployed=True)
        retry_on_full_disk(directory, lambda: write_endpoints(directory, manifest))
        deployment.map_hosts(lambda _, host: host.start_nodes())
    except OSError as error:
        raise RunError(f"cannot start the nodes: {error}") from error


def write_endpoints(run_directory: Path, manifest: Manifest) -> None:
    layout = manifest.layout
    if layout.hosts:
        endpoints = Endpoints(
            daemon_addresses=[layout.get_address(host) for host in layout.node_hosts],
            run_id=layout.run_id,
            key_file=manifest.key_file,
        )
    else:
        state = HostState(run_directory, layout.run_id)
        endpoints = Endpoints(socket_directory=str(state.runtime_directory))
    write_record(run_directory / ENDPOINTS_FILE_NAME, endpoints)
