"""The bodies of the processes that a supervisor forks."""

import os
import shutil
from collections import Counter
from collections.abc import Callable
from functools import cache, partial
from itertools import chain
from pathlib import Path

from lighttime.cluster.local.deleted_stores import get_memory_watermark_path
from lighttime.cluster.local.host_state import HostState, NodeStatus
from lighttime.cluster.local.large_transfers import should_move_on_threads
from lighttime.cluster.local.mirroring import create_guard, record_mirror_status
from lighttime.cluster.local.process_lock import hold_file_lock
from lighttime.cluster.placement.layout import Assignment
from lighttime.cluster.placement.mirrors import list_unplanned_mirror_hosts
from lighttime.cluster.placement.witnesses import (
    has_mirror_server,
    list_consulted_hosts,
    list_witness_hosts,
)
from lighttime.emulator.checkpoints.config import CheckpointConfig, StateCodec, create_codec
from lighttime.emulator.checkpoints.files import COPIES_NAME
from lighttime.emulator.checkpoints.keeper import keep_checkpoints
from lighttime.emulator.checkpoints.writer_limit import create_writeback_limit, create_writer_limit
from lighttime.emulator.context import (
    STATUS_STOP,
    STATUS_WALL_ORIGIN,
    CoordinatorContext,
    NodeContext,
    record_step,
)
from lighttime.emulator.mirror.client import MirrorClient
from lighttime.emulator.mirror.server import serve_mirrors
from lighttime.emulator.mirror.sessions import MirrorAddress
from lighttime.emulator.mirror.status import MirrorStatus
from lighttime.emulator.mirror.witness import WitnessClient
from lighttime.emulator.node_process import run_node
from lighttime.emulator.plan_caches import fill_plan_caches
from lighttime.emulator.route_prefetch import (
    collapse_cost_tables,
    count_prefetchers,
    prefetch_cost_tables,
)
from lighttime.emulator.shared_cost_tables import share_cost_tables
from lighttime.emulator.sync.coordinator import Coordinator
from lighttime.emulator.sync.table import SyncTable
from lighttime.plan.constants import SECOND
from lighttime.plan.memory import retain_freed_memory
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.run_config_files import load_run_config
from lighttime.store.disk import DiskStore
from lighttime.store.file_io import (
    create_directory,
    create_entry,
    limit_writeback,
    observe_full_disks,
)
from lighttime.store.identity import NO_EPOCH, ReplicaIdentity, read_identity
from lighttime.store.interface import Store
from lighttime.store.layout import WATERMARK_NAME, get_watermark_path, has_files
from lighttime.transport.mesh import Mesh, MeshConfig
from lighttime.transport.tls import get_tls_context


@cache
def _load_input(directory: Path, key: bytes | None) -> tuple[RunConfig, StateCodec | None]:
    """It is cached, so that a rollback forks the nodes at once."""
    run_config = load_run_config(directory)
    share_cost_tables(run_config)
    is_unpaced = run_config.speed is None or run_config.fast_forward
    with collapse_cost_tables(run_config, len(os.sched_getaffinity(0))):
        fill_plan_caches(run_config)
        return run_config, create_codec(run_config, directory, key) if is_unpaced else None


class HostServices:
    """Built in the supervisor, so that all nodes share the replay's pages."""

    def __init__(self, state: HostState, assignment: Assignment, key: bytes | None) -> None:
        self._state = state
        self._layout = assignment.layout
        self._host = assignment.host
        self._key = key
        if key is not None and has_mirror_server(self._layout):
            get_tls_context(key, is_client=True)
        self._run_config, codec = _load_input(state.input_directory, key)
        self._has_unpaced_part = self._run_config.speed is None or self._run_config.fast_forward > 0
        self._checkpoints = self._configure_checkpoints(codec)
        is_unpaced = self._run_config.speed is None
        node_count = self._layout.node_hosts.count(self._host)
        self._writeback_limit = create_writeback_limit(node_count) if is_unpaced else None
        plan, settings = self._run_config.plan, self._run_config.settings
        moves_payloads = is_unpaced and self._run_config.payload_mode == "real"
        self._has_large_transfers = moves_payloads and should_move_on_threads(plan, settings)
        self._table = SyncTable(state.runtime_directory, len(self._layout.node_hosts))
        self._routes = [
            node if host == self._host else self._table.coordinator
            for node, host in enumerate(self._layout.node_hosts)
        ]
        if self._has_unpaced_part:
            create_entry(state.checkpoint_directory, create_directory)
            shutil.rmtree(state.frame_directory, ignore_errors=True)

    def _configure_checkpoints(self, codec: StateCodec | None) -> CheckpointConfig:
        layout, state = self._layout, self._state
        count = len(layout.hosts)
        hosts = [(self._host + 1 + offset) % count for offset in range(count)]
        if count == 1 and not (state.checkpoint_directory / COPIES_NAME).exists():
            hosts = []  # only the last of several hosts needs to fetch copies from itself
        return CheckpointConfig(
            directory=state.checkpoint_directory,
            runtime_directory=state.runtime_directory,
            codec=codec,
            nodes=layout.get_nodes(self._host),
            store_directories=list(map(state.get_store_directory, layout.node_names)),
            writer_limit=create_writer_limit(layout.node_hosts.count(self._host)),
            run_id=layout.run_id,
            cluster_key=self._key,
            addresses=[layout.get_address(h) for h in hosts if not layout.hosts[h].voter_only],
            required_addresses=frozenset(
                layout.get_address(h) for h in set(hosts) & set(layout.node_hosts) - {self._host}
            ),
        )

    def can_roll_back(self) -> bool:
        """Return whether the failure of a node or of the coordinator restarts all nodes."""
        return self._has_unpaced_part and not self._has_left_fast_forward()

    def run_node(self, node: int, status: memoryview) -> None:
        observe_full_disks(partial(self._state.record_full_disk, node))
        limit_writeback(self._writeback_limit)
        run_node(
            NodeContext(
                run_config=self._run_config,
                node=node,
                table=self._table,
                routes=self._routes,
                runtime_directory=self._state.runtime_directory,
                capture_directory=self._state.capture_directory,
                store_directory=self._state.get_store_directory(self._layout.node_names[node]),
                status=status,
                open_store=partial(self._open_store, node, status),
                is_store_disposable=self._is_store_disposable(node),
                checkpoints=self._checkpoints,
                has_large_transfers=self._has_large_transfers,
                can_roll_back=self.can_roll_back,
                run_id=self._layout.run_id,
                epoch=self._layout.epoch,
                has_left_fast_forward=self._has_left_fast_forward(),
                host_directory=self._state.directory,
            )
        )

    def _has_left_fast_forward(self) -> bool:
        """If this returns False, the clock cannot start until the calling node is running."""
        if self._run_config.speed is None:
            return False
        with hold_file_lock(self._state.startup_lock_path):
            has_served = self._state.read_served_epoch() == self._layout.epoch
        return has_served or self._layout.has_confirmed_frames

    def run_coordinator(self, status: memoryview) -> None:
        layout = self._layout
        hosts = sorted(set(layout.node_hosts) - {self._host})
        mesh_config = MeshConfig(
            host=self._host,
            peers=hosts,
            socket_directory=self._state.runtime_directory,
            run_id=layout.run_id,
            epoch=layout.epoch,
            key=self._key,
            remote_addresses={host: layout.get_address(host) for host in hosts},
        )
        statuses = self._state.restore_progress(map(NodeStatus, layout.get_nodes(self._host)))
        context = CoordinatorContext(
            run_config=self._run_config,
            host=self._host,
            node_hosts=layout.node_hosts,
            table=self._table,
            status=status,
            open_mesh=partial(Mesh, config=mesh_config),
            can_roll_back=self.can_roll_back,
            writes_checkpoints=self._checkpoints.codec is not None,
            reached_time=min(status.plan_time for status in statuses),
            host_directory=self._state.directory,
            runtime_directory=self._state.runtime_directory,
        )
        retain_freed_memory()
        Coordinator(context).schedule_nodes()

    def list_workers(self) -> list[tuple[str, Callable[[], None]]]:
        """Return the name and body of each background process. Each can restart by itself."""
        nodes = self._layout.get_nodes(self._host)
        part_count = count_prefetchers(self._run_config, len(os.sched_getaffinity(0)))
        prefetch_part = partial(
            prefetch_cost_tables, self._run_config, self._table.progress_times, nodes, part_count
        )
        workers: list[tuple[str, Callable[[], None]]] = [
            ("prefetcher", partial(prefetch_part, part))
            for part in range(part_count if nodes else 0)
        ]
        if self._has_unpaced_part and (nodes or self._checkpoints.addresses):
            workers.append(
                ("checkpoint-keeper", partial(keep_checkpoints, self._checkpoints, self._table))
            )
        return workers

    def run_mirror_server(self) -> None:
        assert self._key is not None
        state, layout = self._state, self._layout
        host_name = layout.get_host_name(self._host)
        serve_mirrors(
            state.runtime_directory,
            state.mirror_directory,
            self._key,
            layout.epoch,
            host_name,
            partial(create_guard, state, is_mirror=True),
        )

    def _is_store_disposable(self, node: int) -> bool:
        """In a paced run, only the store's own identity can show that it has served no client."""
        layout, state = self._layout, self._state
        if layout.speed is None:
            return True
        may_have_served = layout.has_stores or state.read_served_epoch() > NO_EPOCH
        if may_have_served or not self._run_config.fast_forward:
            return False
        directory = state.get_store_directory(layout.node_names[node])
        identity = read_identity(directory)
        return identity.is_disposable if identity else not has_files(directory)

    def _create_witness(self, node: int, has_served: bool) -> WitnessClient | None:
        layout = self._layout
        if not layout.hosts or not (hosts := list_consulted_hosts(layout, self._host, has_served)):
            return None
        assert self._key is not None
        node_count = layout.node_hosts.count(self._host)
        addresses = [
            MirrorAddress(layout.get_host_name(host), layout.get_address(host), node_count)
            for host in hosts
        ]
        first_epoch = layout.epoch if layout.is_forced else 0
        return WitnessClient(
            addresses,
            self._key,
            layout.run_id,
            node,
            layout.epoch,
            first_epoch,
            lambda error: record_mirror_status(self._state, node, MirrorStatus(error)),
            is_recording=bool(list_witness_hosts(layout)[self._host]),
        )

    def _create_replicator(self, node: int, status: memoryview, has_served: bool) -> MirrorClient:
        assert self._key is not None
        layout = self._layout
        counts = Counter(
            chain(layout.mirror_hosts, layout.second_mirror_hosts, *layout.previous_mirror_hosts)
        )

        def list_addresses(hosts: list[int]) -> list[MirrorAddress]:
            return [
                MirrorAddress(layout.get_host_name(host), layout.get_address(host), counts[host])
                for host in hosts
            ]

        return MirrorClient(
            list_addresses(layout.get_mirrors(node)),
            self._key,
            layout.run_id,
            node,
            layout.epoch,
            list_addresses([] if has_served else layout.get_previous_mirrors(node)),
            host=layout.get_host_name(self._host),
            spare_addresses=list_addresses(layout.list_spare_hosts(node)),
            other_addresses=list_addresses(list_unplanned_mirror_hosts(layout, has_served)),
            local_mirror_directory=self._state.mirror_directory / str(node),
            replacement_timeout=layout.failover_timeout / SECOND,
            guard=create_guard(self._state, node, is_mirror=False),
            is_forced=layout.is_forced,
            report_status=partial(record_mirror_status, self._state, node),
            report_progress=partial(record_step, status),
            is_stopping=lambda: status[STATUS_STOP] != 0,
        )

    def _open_store(self, node: int, status: memoryview) -> Store:
        layout = self._layout
        directory = self._state.get_store_directory(layout.node_names[node])
        report_progress = partial(record_step, status)
        if layout.speed is None:  # all its content can be recomputed
            has_payloads = self._run_config.payload_mode == "real"
            return DiskStore(directory, report_progress=report_progress, needs_reserve=has_payloads)
        # The clock starts only once each store and one of its mirrors are complete in this epoch.
        has_served = self._state.read_served_epoch() == layout.epoch
        replicator = None
        if layout.mirror_hosts:
            replicator = self._create_replicator(node, status, has_served)
        host_name = layout.get_host_name(self._host)
        is_disposable = self._is_store_disposable(node)
        watermark_path = get_watermark_path(self._state.directory, node)
        if layout.is_forced and not has_served:  # the operator accepts the loss of earlier commits
            for path in (watermark_path, directory / WATERMARK_NAME):
                path.unlink(missing_ok=True)
        return DiskStore(
            directory,
            watermark_path=watermark_path,
            memory_watermark_path=None
            if layout.hosts
            else get_memory_watermark_path(self._state.runtime_directory, node),
            expect_existing=layout.has_stores or has_served,
            replicator=replicator,
            witness=self._create_witness(node, has_served),
            identity=ReplicaIdentity(layout.run_id, node, host_name, layout.epoch, is_disposable),
            required_epoch=layout.epoch if has_served else layout.required_epoch,
            checks_client_frames=not layout.is_forced,
            is_clock_running=lambda: status[STATUS_WALL_ORIGIN] != 0,
            report_progress=report_progress,
        )
