"""The bodies of the processes that a supervisor forks: nodes and the mirror server."""

from functools import partial

from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.placement.layout import Assignment
from lighttime.emulator.context import NodeContext
from lighttime.emulator.groups import find_groups
from lighttime.emulator.mirror.client import MirrorClient
from lighttime.emulator.mirror.server import serve_mirrors
from lighttime.emulator.node_process import run_node
from lighttime.scenario.run_config_files import load_run_config
from lighttime.store.disk import DiskStore
from lighttime.store.interface import Store
from lighttime.transport.mesh import Mesh, MeshConfig


class HostServices:
    """Built once in the supervisor, so that all nodes share the replay's pages."""

    def __init__(self, state: HostState, assignment: Assignment, key: bytes | None) -> None:
        self._state = state
        self._layout = assignment.layout
        self._host = assignment.host
        self._key = key
        self._run_config = load_run_config(state.input_directory)
        self._groups: dict[int, list[int]] = {}
        for group in find_groups(self._run_config):
            members = [node for node in group if self._layout.node_hosts[node] == self._host]
            self._groups |= dict.fromkeys(members, members)
        self._witness_directory = state.control_directory / "witnesses"
        self._witness_directory.mkdir(exist_ok=True)

    def run_node(self, node: int, status: memoryview) -> None:
        layout = self._layout
        peers = self._run_config.plan.get_neighbors(node)
        mesh_config = MeshConfig(
            node=node,
            peers=peers,
            socket_directory=self._state.runtime_directory,
            run_id=layout.run_id,
            epoch=layout.epoch,
            key=self._key,
            remote_addresses={
                peer: layout.get_address(layout.node_hosts[peer])
                for peer in peers
                if layout.node_hosts[peer] != self._host
            },
        )
        run_node(
            NodeContext(
                run_config=self._run_config,
                node=node,
                group=self._groups[node],
                runtime_directory=self._state.runtime_directory,
                capture_directory=self._state.capture_directory,
                status=status,
                open_store=partial(self._open_store, node),
                open_mesh=partial(Mesh, config=mesh_config),
            )
        )

    def run_mirror_server(self) -> None:
        assert self._key is not None
        state = self._state
        serve_mirrors(
            state.runtime_directory, state.mirror_directory, self._key, self._layout.epoch
        )

    def _open_store(self, node: int) -> Store:
        layout = self._layout
        replicator = None
        if layout.mirror_hosts:
            assert self._key is not None
            replicator = MirrorClient(
                address=layout.get_address(layout.mirror_hosts[node]),
                key=self._key,
                run_id=layout.run_id,
                node=node,
                epoch=layout.epoch,
                previous_addresses=list(map(layout.get_address, layout.get_previous_mirrors(node))),
                report_error=partial(self._state.record_mirror_error, node),
            )
        return DiskStore(
            self._state.get_store_directory(layout.node_names[node]),
            witness_path=self._witness_directory / str(node),
            expect_existing=layout.has_stores,
            replicator=replicator,
        )
