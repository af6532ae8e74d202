"""The input of a paced run after its `apply` commands, saved so that a host builds it once.

It follows from the run's input and its commands, so a missing or damaged copy is built again.
A copy omits the nodes, flows, contact columns and first routing tables that the run's own input
has, so that node processes continue to share them (journal/live-changes.md).
"""

import errno
import fcntl
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from pathlib import Path
from typing import Final

import msgspec
from msgspec import structs

from lighttime.plan.digest import compute_digest
from lighttime.plan.errors import InputError
from lighttime.plan.model import Flow, IntArray, Node
from lighttime.scenario.commands import COMMAND_LOG_PATH, Command
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.run_config_files import CHECKSUMS_NAME, load_run_config, save_run_config
from lighttime.store.errors import DiskFullError
from lighttime.store.file_io import create_entry

CHANGED_INPUTS_PATH: Final = COMMAND_LOG_PATH.with_name("inputs")
DISK_FULL_EXIT_STATUS: Final = errno.ENOSPC  # of a builder whose wait for space has timed out
_MAX_BUILD_COUNT: Final = 5  # a builder that dies of a signal is started again


def select_apply_commands(commands: Iterable[Command]) -> list[Command]:
    return [command for command in commands if command.kind == "apply"]


def list_changes(commands: Iterable[Command]) -> tuple[str, ...]:
    return tuple(command.change for command in select_apply_commands(commands))


def _replace_shared_parts(
    run_config: RunConfig,
    nodes: list[Node],
    first_tables: dict[str, IntArray],
    convert_flows: Callable[[list[Flow]], list[Flow]],
) -> RunConfig:
    """The revisions of a branch's source lose their tables, which no node reads."""
    branches = []
    for branch in run_config.scripted_changes:
        source = branch.source
        revisions = [
            structs.replace(item, routing_tables={}) if item.routing_tables else item
            for item in source.revisions
        ]
        source = structs.replace(source, flows=convert_flows(source.flows), revisions=revisions)
        branches.append(structs.replace(branch, source=source))
    revisions = run_config.revisions
    first_revisions = [structs.replace(item, routing_tables=first_tables) for item in revisions[:1]]
    return replace(
        run_config,
        plan=replace(run_config.plan, nodes=nodes, flows=convert_flows(run_config.plan.flows)),
        routing_tables={} if revisions else first_tables,
        revisions=first_revisions + revisions[1:],
        scripted_changes=tuple(branches),
    )


class ChangedInputs:
    """`directory` is a run directory or a host's, and `base` is its input without changes.

    The argument `changes` of the methods is a result of `list_changes`.
    """

    def __init__(self, directory: Path, base: RunConfig | None = None) -> None:
        self.directory = directory
        self.base = base or load_run_config(directory / "input")
        branches = self.base.list_branches()
        # Every later forecast has flows of these names first, in this order.
        self._first_flows = branches[0].source.flows if branches else self.base.plan.flows

    def _get_input_directory(self, changes: Sequence[str]) -> Path:
        checksums = [path.read_bytes() for path in (self.directory / "input").glob(CHECKSUMS_NAME)]
        name = f"{len(changes)}-{compute_digest((checksums, changes))}"
        return self.directory / CHANGED_INPUTS_PATH / name

    @contextmanager
    def _hold_lock(self, name: str) -> Iterator[None]:
        path = self.directory / CHANGED_INPUTS_PATH / name
        path.parent.mkdir(parents=True, exist_ok=True)
        with path.open("wb") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            yield

    def _omit_flows(self, flows: list[Flow]) -> list[Flow]:
        digests = set(map(compute_digest, self._first_flows))
        changed_flows = [flow for flow in flows if compute_digest(flow) not in digests]
        assert compute_digest(self._restore_flows(changed_flows)) == compute_digest(flows)
        return changed_flows

    def _restore_flows(self, changed_flows: list[Flow]) -> list[Flow]:
        by_name = {flow.name: flow for flow in changed_flows}
        return [by_name.pop(flow.name, flow) for flow in self._first_flows] + [*by_name.values()]

    def find_input(self, changes: Sequence[str], *, is_verified: bool = False) -> RunConfig | None:
        """Return the input after `changes`, if it is saved and intact."""
        if not changes:
            return self.base
        base, directory = self.base, self._get_input_directory(changes)
        try:
            saved = load_run_config(directory, base, is_verified=is_verified)
        except InputError:
            return None
        tables = base.revisions[0].routing_tables if base.revisions else base.routing_tables
        has_rules = any(branch.source.change.products for branch in saved.list_branches())

        def restore_flows(flows: list[Flow]) -> list[Flow]:
            # A new list writes each flow's reference count, which copies their shared pages. But
            # after a product rule, `Stage.flows` must be another list.
            return self._restore_flows(flows) if flows or has_rules else self._first_flows

        return _replace_shared_parts(saved, base.plan.nodes, tables, restore_flows)

    def load_input(self, changes: Sequence[str], *, is_verified: bool = False) -> RunConfig:
        """Return the input after `changes`. Unless it is saved, this builds and saves it."""
        if run_config := self.find_input(changes, is_verified=is_verified):
            return run_config
        with ExitStack() as stack:  # all nodes of a host may start without the input
            create_entry(
                self.directory, lambda _: stack.enter_context(self._hold_lock("builder.lock"))
            )
            return self.find_input(changes) or self.run_builder(changes)

    def save_input(self, changes: Sequence[str], build_input: Callable[[], RunConfig]) -> None:
        """Do nothing if a copy is intact. Those before the previous change are deleted."""
        input_directory = self._get_input_directory(changes)
        with self._hold_lock("writer.lock"):
            if self.find_input(changes) is not None:
                return
            saved = _replace_shared_parts(build_input(), [], {}, self._omit_flows)
            shutil.rmtree(input_directory, ignore_errors=True)  # processes may still map its files
            save_run_config(saved, input_directory, self.base)
            for path in input_directory.parent.glob("*-*"):
                if int(path.name.partition("-")[0]) < len(changes) - 1:
                    shutil.rmtree(path, ignore_errors=True)

    def run_builder(self, changes: Sequence[str]) -> RunConfig:
        """Save the input in another process, because planners start threads, and return it."""
        for _ in range(_MAX_BUILD_COUNT):
            builder = subprocess.run(
                [sys.executable, "-P", "-m", "lighttime.scenario.rehearsal"],
                input=msgspec.json.encode(changes),
                stderr=subprocess.PIPE,
                cwd=self.directory,
                check=False,
            )
            if builder.returncode >= 0:
                break
        message = builder.stderr.decode(errors="replace").strip()
        if (run_config := self.find_input(changes)) is None:
            if builder.returncode == DISK_FULL_EXIT_STATUS:
                raise DiskFullError(message.splitlines()[-1])
            reason = message or f"exit status {builder.returncode}"
            path = self._get_input_directory(changes)
            raise InputError(f"{path}: cannot build the run's changed input: {reason}")
        return run_config


def load_current_input(directory: Path) -> RunConfig:
    """Return the input of the run in `directory`, with the changes of all its commands."""
    from lighttime.scenario.run_commands import read_run_commands  # node processes avoid PyArrow

    return ChangedInputs(directory).load_input(list_changes(read_run_commands(directory)))
