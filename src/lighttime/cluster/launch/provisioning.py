"""Creates a run's directory, and brings its hosts to the manifest's epoch."""

import contextlib
import os
import secrets
from pathlib import Path

import msgspec

from lighttime.client.endpoints import ENDPOINTS_FILE_NAME, Endpoints
from lighttime.cluster.durable_files import write_record
from lighttime.cluster.errors import retry_on_full_disk
from lighttime.cluster.host import Host, HostStatus
from lighttime.cluster.launch.deployment import Deployment, describe_takeover
from lighttime.cluster.launch.preflight import PreflightResult, ResourceModel, check_resources
from lighttime.cluster.local.host_state import CONTROL_DIRECTORY_NAME, HostState
from lighttime.cluster.local.resources import Machine
from lighttime.cluster.manifest import MANIFEST_NAME, Manifest, RunError, update_manifest
from lighttime.cluster.placement.epochs import (
    LaunchRecord,
    check_host_names,
    may_have_served,
    plan_epoch,
)
from lighttime.cluster.placement.groups import choose_groups
from lighttime.cluster.placement.layout import (
    Assignment,
    HostEntry,
    Layout,
    Origin,
    choose_mirror_host,
)
from lighttime.cluster.placement.load import LoadForecast
from lighttime.cluster.placement.mirrors import place_mirrored_nodes
from lighttime.cluster.placement.nodes import place_nodes
from lighttime.cluster.remote.bootstrap import reach_daemons
from lighttime.cluster.remote.hosts_file import HostsFile
from lighttime.cluster.remote.remote_host import DaemonClient, RemoteHost
from lighttime.plan.directory_pin import pin_directory
from lighttime.plan.errors import InputError
from lighttime.plan.file_system import sync_tree
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.run_config_files import save_run_config
from lighttime.store.file_io import create_directory
from lighttime.transport.cluster_key import read_key


def hold_daemons(
    resources: contextlib.ExitStack, hosts: list[HostEntry], key: bytes
) -> list[Machine]:
    """Reach or start the daemons of `hosts`, and keep them from exiting until `resources` close."""
    clients = [resources.enter_context(contextlib.closing(DaemonClient(h, key))) for h in hosts]
    return reach_daemons(clients, key)


def create_layout(
    run_config: RunConfig,
    model: ResourceModel,
    hosts_file: HostsFile | None,
    machines: list[Machine],
) -> Layout:
    """Use the first host that the run fits or, if none does or one states a weight, all hosts."""
    names = [node.name for node in run_config.plan.nodes]
    run_id = secrets.token_hex(8)
    layout = Layout(run_id, names, [0] * len(names), run_config.speed, has_identities=True)
    if hosts_file is None:
        return layout
    hosts = hosts_file.hosts
    layout = msgspec.structs.replace(layout, hosts=hosts)
    weights = _weigh_hosts(hosts, machines)
    has_weights = any(host.weight for host in hosts)
    is_mirrored = hosts_file.mirror and len(hosts) > 1 and run_config.speed is not None

    def is_acceptable(node_hosts: list[int]) -> bool:
        if has_weights:
            return len(set(node_hosts)) == len(hosts)
        candidate = msgspec.structs.replace(layout, node_hosts=node_hosts)
        result = check_machines(model, candidate, machines)
        return not result.problems and not result.warnings

    mirror_hosts: list[int] = []
    single_host_placements = ([index] * len(names) for index in range(len(hosts)))
    if node_hosts := next(filter(is_acceptable, single_host_placements), None):
        if not is_mirrored:
            return msgspec.structs.replace(layout, hosts=[hosts[node_hosts[0]]])
        mirror_hosts = [choose_mirror_host(*item, len(hosts)) for item in enumerate(node_hosts)]
    else:
        forecast = LoadForecast(run_config)
        groups = choose_groups(forecast, weights, is_acceptable)
        if is_mirrored:
            node_hosts, mirror_hosts = place_mirrored_nodes(forecast, groups, weights)
        else:
            node_hosts = place_nodes(forecast, groups, weights)
    return msgspec.structs.replace(layout, node_hosts=node_hosts, mirror_hosts=mirror_hosts)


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
    for index in layout.list_replica_hosts():
        estimate = model.estimate_nodes(layout.get_nodes(index), layout.mirror_hosts.count(index))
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


def claim_run_directory(resources: contextlib.ExitStack, run_directory: Path) -> Path:
    """Create and pin `run_directory`. Of several concurrent calls, one succeeds."""
    try:
        create_directory(run_directory)
        directory = resources.enter_context(pin_directory(run_directory))
        (directory / CONTROL_DIRECTORY_NAME).mkdir()
    except OSError as error:
        raise InputError(f"{run_directory}: cannot create a run here: {error.strerror}") from error
    return directory


def write_run_files(run_directory: Path, run_config: RunConfig, manifest: Manifest) -> None:
    save_run_config(run_config, run_directory / "input")
    sync_tree(run_directory / "input")
    write_record(run_directory / MANIFEST_NAME, manifest)


def renew_epoch(run_directory: Path, manifest: Manifest, hosts_file: HostsFile | None) -> Manifest:
    """Begin a new epoch if the run has failed, its hosts change, or one of them lost its disk."""
    layout = manifest.layout
    hosts = hosts_file.hosts if hosts_file else layout.hosts
    identities = {host.get_identity() for host in layout.hosts}
    kept_hosts = [host for host in hosts if host.get_identity() in identities]
    if len(kept_hosts) == len(identities) and not layout.mirror_hosts:
        hosts = kept_hosts  # the others would get neither nodes nor mirrors
    key_file = str(hosts_file.key_file) if hosts_file else manifest.key_file
    requested = msgspec.structs.replace(
        manifest, layout=msgspec.structs.replace(layout, hosts=hosts), key_file=key_file
    )
    with contextlib.closing(Deployment.open(run_directory, requested)) as deployment:
        statuses = deployment.map_hosts(lambda _, host: host.get_status())
        if takeover := describe_takeover(layout, statuses):
            raise InputError(f"{run_directory}: {takeover}")
        check_host_names(layout, hosts, [status.host_name for status in statuses])
        if layout.speed is not None and any(status.is_stopping for status in statuses):
            # The directory may be a backup from before the stop, which a replaced host must learn.
            update_manifest(run_directory, run_id=layout.run_id, is_stopping=True)
        if (
            {host.get_identity() for host in hosts} == identities
            and _is_same_key(key_file, manifest.key_file)
            and not manifest.failure
            and _can_continue_epoch(layout, statuses)
            and not any(deployment.map_hosts(lambda _, host: _has_damaged_input(host)))
        ):
            return update_manifest(run_directory, run_id=layout.run_id, key_file=key_file)
        layout = _plan_next_epoch(run_directory, manifest, deployment)
    return update_manifest(
        run_directory,
        run_id=layout.run_id,
        layout=layout,
        key_file=key_file,
        failure="",
        is_deployed=False,
    )


def _is_same_key(key_file: str, previous_key_file: str) -> bool:
    if key_file == previous_key_file:
        return True
    try:
        return read_key(Path(key_file)) == read_key(Path(previous_key_file))
    except InputError:  # the previous key is lost
        return False


def _has_damaged_input(host: Host) -> bool:
    return isinstance(host, RemoteHost) and host.has_damaged_input()


def has_partial_service(layout: Layout, statuses: list[HostStatus]) -> bool:
    """Each host decides by its own record whether its nodes have left a fast-forward."""
    names = set(map(layout.get_host_name, layout.node_hosts))
    return len({status.has_served for status in statuses if status.host_name in names}) > 1


def _can_continue_epoch(layout: Layout, statuses: list[HostStatus]) -> bool:
    if layout.lacks_witnesses() or any(status.failure for status in statuses):
        return False
    current = [status for status in statuses if status.epoch == layout.epoch]
    if len(current) == len(statuses):
        return not has_partial_service(layout, statuses)
    # A host of an unpaced run can lose its disk without the others restarting, if they still run.
    return (
        layout.speed is None
        and all(status.epoch in (layout.epoch, -1) for status in statuses)
        and all(status.is_active for status in current)
    )


def _plan_next_epoch(run_directory: Path, manifest: Manifest, deployment: Deployment) -> Layout:
    """Return the layout that follows the manifest's, on the hosts of `deployment`."""
    layout, hosts = manifest.layout, deployment.layout.hosts
    record = LaunchRecord(manifest.is_deployed, manifest.served_epoch == layout.epoch)
    if not layout.has_identities:
        has_served = manifest.has_started or layout.has_stores
        is_deployed = (run_directory / ENDPOINTS_FILE_NAME).exists()
        record = LaunchRecord(is_deployed, has_served, has_reached_all_hosts=record.has_served)
    deployment.check_rollback(
        layout, range(len(deployment.hosts)), has_clock=False, is_recorded=record.has_served
    )
    inventories = deployment.map_hosts(lambda _, host: host.get_inventory())
    # A refusal at this point leaves the nodes running.
    next_layout = plan_epoch(layout, hosts, inventories, record)
    if layout.speed is None or (
        may_have_served(layout, inventories, record) and next_layout.has_confirmed_frames
    ):
        return next_layout

    def deactivate_host(index: int, host: Host) -> None:
        if inventories[index].name:
            host.kill_nodes(layout.epoch)

    deployment.map_hosts(deactivate_host)
    inventories = deployment.map_hosts(lambda _, host: host.get_inventory())
    return plan_epoch(layout, hosts, inventories, record)


def create_assignment(manifest: Manifest, host_index: int) -> Assignment:
    hosts = [HostEntry(*host.get_identity()) for host in manifest.layout.hosts]
    layout = msgspec.structs.replace(manifest.layout, hosts=hosts)
    return Assignment(layout, host_index, manifest.origin)


def deploy_run(
    run_directory: Path, directory: Path, manifest: Manifest, deployment: Deployment
) -> None:
    """Start whatever part of the manifest's epoch does not run.

    `directory` is the result of `open_run(run_directory)`.
    """
    layout = manifest.layout

    def install_assignment(index: int, host: Host) -> None:
        if isinstance(host, RemoteHost) and (
            host.get_status().epoch < 0 or _has_damaged_input(host)
        ):
            host.upload_input(directory / "input")
        host.install_assignment(create_assignment(manifest, index))
        if manifest.is_stopping:
            host.stop_nodes(has_finished=manifest.has_finished)

    try:
        # Every mirror server of an earlier epoch is dead before any node of this epoch starts.
        deployment.map_hosts(install_assignment)
        update_manifest(run_directory, layout.epoch, layout.run_id, is_deployed=True)
        retry_on_full_disk(directory, lambda: _write_endpoints(directory, manifest))
        deployment.map_hosts(lambda _, host: host.start_nodes())
    except OSError as error:
        raise RunError(f"cannot start the nodes: {error}") from error


def _write_endpoints(run_directory: Path, manifest: Manifest) -> None:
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
