"""The nodes of an in-process replay at one plan time, as files that any number of jobs can load.

They are pickles, so their directory must be private to the user, and never cross a network.
"""

import importlib
import pkgutil
from dataclasses import replace
from functools import cache, partial
from pathlib import Path
from typing import Final, NamedTuple

from lighttime.emulator.checkpoints.state_pickle import SharedObjects, decode_state, encode_state
from lighttime.emulator.node import EmulatedNode
from lighttime.protocol.routing.search import _get_search_tables
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.run_config_files import load_run_config
from lighttime.scenario.timeline import Timeline
from lighttime.store.memory import MemoryStore

_STATE_PACKAGES: Final = ("lighttime.plan", "lighttime.protocol", "lighttime.emulator")


class Snapshot(NamedTuple):
    """Nodes that have run all events up to and including plan time `time`."""

    input_directory: Path  # of `save_run_config`; they have run on this input
    directory: Path | None = None  # None at the start of the run
    time: int = 0
    is_continued: bool = False  # a driver keeps that input, so it can save further snapshots


@cache
def import_state_modules() -> None:
    """Give `SharedObjects` the same keys in every process."""
    for name in _STATE_PACKAGES:
        for module in pkgutil.walk_packages(importlib.import_module(name).__path__, f"{name}."):
            importlib.import_module(module.name)


class NodeFiles:
    """Reads the nodes of `snapshot`, and writes later states of the same run."""

    def __init__(self, snapshot: Snapshot) -> None:
        import_state_modules()
        self.snapshot = snapshot
        self.run_config: RunConfig = load_run_config(snapshot.input_directory)
        self._shared = SharedObjects(self.run_config)

    def select_input(self, run_config: RunConfig | None) -> RunConfig:
        """Return the input of a driver. Equal routing tables become one, and share their cache."""
        if run_config is None or self.snapshot.is_continued:
            return self.run_config
        past_revisions = self.run_config.revisions or self.run_config.list_revisions(0)
        if not run_config.revisions:
            return replace(run_config, routing_tables=past_revisions[0].routing_tables)
        count = sum(item.time <= self.snapshot.time for item in past_revisions)
        return replace(run_config, revisions=past_revisions[:count] + run_config.revisions[count:])

    def read_node(self, index: int) -> tuple[EmulatedNode, MemoryStore, int]:
        """Return the first three arguments of `write_node`."""
        assert self.snapshot.directory
        data = (self.snapshot.directory / f"node-{index}").read_bytes()
        node, store, frame_count = decode_state(data, self._shared, self._list_caches(index))
        return node, store, frame_count

    def write_node(
        self, node: EmulatedNode, store: MemoryStore, frame_count: int, directory: Path
    ) -> None:
        """`frame_count` is at least the sequence number of each frame that `node` has."""
        caches = self._list_caches(node.index)
        encode = partial(encode_state, (node, store, frame_count), self._shared, caches)
        (directory / f"node-{node.index}").write_bytes(node.payloads.encode_detached(encode))

    def _list_caches(self, index: int) -> dict[str, object]:
        """Return what a node shares with the others of its process, so that it gets no copy."""
        timeline, delay = Timeline(self.run_config), self.run_config.settings.processing_delay
        caches: dict[str, object] = {}
        for number, revision in enumerate(timeline.list_revisions(index)):
            caches[f"search/{number}"] = _get_search_tables(revision.routing_tables, delay)
            if self.run_config.revisions:
                caches[f"plan/{number}"] = timeline.build_known_plan(revision, revision.time)
        names = {id(cache): name for name, cache in caches.items()}  # a pickle has each only once
        return {name: caches[name] for name in names.values()}
