"""Runs scenarios and reads their results from Python."""

import contextlib
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property
from numbers import Real
from pathlib import Path
from typing import Final, get_args

import polars as pl

from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.pass_table import read_passes
from lighttime.analysis.submission_table import read_submissions
from lighttime.analysis.summary import Summary, read_summary
from lighttime.cluster.launch.launcher import Launcher
from lighttime.cluster.launch.progress import show_progress
from lighttime.cluster.launch.run_options import choose_run_directory, parse_speed
from lighttime.cluster.launch.status import RunStatus, get_run_status
from lighttime.cluster.manifest import read_manifest
from lighttime.cluster.remote.hosts_file import read_hosts_file
from lighttime.ledger import schema
from lighttime.ledger.reader import open_ledger
from lighttime.plan.document import describe_unknown_name
from lighttime.plan.errors import InputError
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import load_settings
from lighttime.plan.units import parse_duration
from lighttime.scenario.changed_input import load_current_input
from lighttime.scenario.commands import Command
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.model import Scenario
from lighttime.scenario.nodes import NodeResolver
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_commands import read_run_commands
from lighttime.scenario.run_config import PayloadMode, RunConfig

RECORD_KINDS: Final = {
    "accept": schema.ACCEPT,
    "refuse": schema.REFUSE,
    "store": schema.STORE,
    "merge": schema.MERGE,
    "duplicate": schema.DUPLICATE,
    "decline": schema.DECLINE,
    "repair": schema.REPAIR,
    "regenerate": schema.REGENERATE,
    "failure": schema.FAILURE,
    "commit": schema.COMMIT,
    "signal": schema.SIGNAL,
    "queue": schema.QUEUE,
    "route": schema.ROUTE,
    "services": schema.SERVICES,
    "forward": schema.FORWARD,
    "release": schema.RELEASE,
    "expire": schema.EXPIRE,
    "deliver": schema.DELIVER,
    "report": schema.REPORT,
    "corrupt": schema.CORRUPT,
    "reserve": schema.RESERVE,
    "transmit": schema.TRANSMIT,
    "receive": schema.RECEIVE,
    "feedback": schema.FEEDBACK,
    "timeout": schema.TIMEOUT,
    "cancel": schema.CANCEL,
    "crash": schema.CRASH,
    "restart": schema.RESTART,
    "recover": schema.RECOVER,
    "held": schema.HELD,
    "end": schema.END,
}
_NODE_COLUMNS: Final = ("node", "peer", "destination", "report_to", "reporter")


@dataclass(frozen=True)
class Run:
    """A run directory; see `run_scenario` and `open_run`."""

    directory: Path

    @cached_property
    def summary(self) -> Summary:
        """The content of `summary.json`. Raises `InputError` until the run is audited."""
        return read_summary(self.directory)

    @cached_property
    def replay(self) -> RunConfig:
        """The plan, actual contacts, settings and seed that the run used."""
        return load_current_input(self.directory)

    def get_status(self) -> RunStatus:
        return get_run_status(self.directory)

    def read_commands(self) -> tuple[Command, ...]:
        """Return the commands of `lighttime control`, in their order."""
        return read_run_commands(self.directory)

    def read_submissions(self) -> pl.DataFrame:
        """Return one row per submission, with its times, outcome and path."""
        return read_submissions(FinishedRun(self.directory))

    def read_passes(self) -> pl.DataFrame:
        """Return one row per pass of each link, with its capacity, outage and bytes sent."""
        return read_passes(FinishedRun(self.directory))

    def scan_records(self, kind: str, nodes: str | Iterable[str] | None = None) -> pl.LazyFrame:
        """Return the ledger records of `kind`, such as "deliver", at `nodes` (default: all).

        Columns that refer to nodes hold their names. Times are nanoseconds of plan time.
        """
        if kind.lower() not in RECORD_KINDS:
            raise InputError(describe_unknown_name("record kind", kind, RECORD_KINDS))
        indexes = None
        if nodes is not None:
            resolver = NodeResolver(self.replay.plan.nodes)
            indexes = list(map(resolver.find_node, [nodes] if isinstance(nodes, str) else nodes))
        ledger = open_ledger(self.directory / "ledger")
        names = [node.name for node in self.replay.plan.nodes]
        node_columns = pl.selectors.by_name(*_NODE_COLUMNS, require_all=False)
        return ledger.scan_records(RECORD_KINDS[kind.lower()], indexes).with_columns(
            node_columns.replace_strict(
                dict(enumerate(names)), default=None, return_dtype=pl.Enum(names)
            )
        )

    def read_records(self, kind: str, nodes: str | Iterable[str] | None = None) -> pl.DataFrame:
        """Collect `scan_records(kind, nodes)`."""
        return self.scan_records(kind, nodes).collect()


def open_run(run_directory: Path | str) -> Run:
    """Open a run that has ended or is still running."""
    read_manifest(Path(run_directory))
    return Run(Path(run_directory).absolute())


def _launch_run(
    run_directory: Path | str, operation: Callable[[Launcher], None], progress: bool
) -> Run:
    launcher = Launcher(Path(run_directory))
    with show_progress(launcher) if progress else contextlib.nullcontext():
        operation(launcher)
    return open_run(run_directory)


def _list_assignments(overrides: Mapping[str, object], prefix: str = "") -> Iterator[str]:
    for key, value in overrides.items():
        if isinstance(value, Mapping):
            yield from _list_assignments(value, f"{prefix}{key}.")
        else:
            yield f"{prefix}{key}={value}"


def run_scenario(
    scenario: Scenario | Path | str,
    run_directory: Path | str | None = None,
    *,
    duration: str | None = None,
    speed: float | str = "max",
    payload: PayloadMode = "real",
    seed: int | None = None,
    load: float = 1,
    settings: Settings | Path | str | None = None,
    overrides: Mapping[str, object] | None = None,
    hosts: Path | str | None = None,
    in_process: bool = False,
    job_count: int | None = None,
    preflight: bool = True,
    progress: bool = False,
) -> Run:
    """Do what `lighttime run` does; `overrides` maps the keys of `--set` to their values.

    Raise `InputError` for bad input and `RunError` if the run fails. A broken promise raises
    nothing: check `summary.has_passed`.
    """
    if payload not in get_args(PayloadMode):
        raise InputError(describe_unknown_name("payload mode", payload, get_args(PayloadMode)))
    if not isinstance(settings, Settings | Path | str | None):
        raise InputError(
            f"settings: expected a path or a Settings, got {type(settings).__name__}; "
            "pass a mapping as `overrides`"
        )
    if not isinstance(load, Real):
        raise InputError(f"load: expected a number such as 1.5, got {load!r}")
    if not isinstance(overrides, Mapping | None):
        raise InputError(f"overrides: expected a mapping from keys to values, got {overrides!r}")
    hosts_file = read_hosts_file(Path(hosts)) if hosts else None
    if not isinstance(scenario, Scenario):
        scenario = load_scenario(scenario)
    resolved_settings = load_settings(
        Path(settings) if isinstance(settings, Path | str) else None,
        _list_assignments(overrides or {}),
        base=settings if isinstance(settings, Settings) else scenario.settings,
        plan=scenario.plan,
    )
    run_config = build_run_config(
        scenario,
        resolved_settings,
        seed=seed,
        load=load,
        duration=None if duration is None else parse_duration(str(duration)),
        payload_mode=payload,
        speed=parse_speed(speed),
    )
    return _launch_run(
        run_directory or choose_run_directory(scenario.name),
        lambda launcher: launcher.start_run(
            run_config, hosts_file, in_process=in_process, job_count=job_count, preflight=preflight
        ),
        progress,
    )


def resume_run(
    run_directory: Path | str,
    *,
    hosts: Path | str | None = None,
    run_id: str | None = None,
    force: bool = False,
    progress: bool = False,
) -> Run:
    """Do what `lighttime resume` does."""
    hosts_file = read_hosts_file(Path(hosts)) if hosts else None
    return _launch_run(
        run_directory,
        lambda launcher: launcher.resume_run(hosts_file, run_id, force=force),
        progress,
    )


def stop_run(run_directory: Path | str) -> Run:
    """Do what `lighttime stop` does."""
    return _launch_run(run_directory, Launcher.stop_run, progress=False)
