"""Rebuilds a lost run directory from the hosts of its run."""

import contextlib
import tempfile
import time
from pathlib import Path, PurePosixPath

import msgspec

from lighttime.cluster.launch.provisioning import create_manifest, create_origin
from lighttime.cluster.manifest import MANIFEST_NAME, Manifest
from lighttime.cluster.placement.layout import Origin, restore_launcher_keys
from lighttime.cluster.remote.hosts_file import HostsFile
from lighttime.cluster.remote.messages import StoredRun
from lighttime.cluster.remote.remote_host import DaemonClient
from lighttime.plan.errors import InputError
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.run_config_files import load_run_config
from lighttime.transport.cluster_key import read_key


def describe_run(run_id: str, origin: Origin) -> str:
    start_time = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(origin.start_time))
    return f"run {run_id}, started {start_time} in {origin.directory} on {origin.machine}"


def select_run(runs: list[StoredRun], run_directory: Path, run_id: str | None) -> StoredRun:
    """Of all hosts' `runs`, return the latest epoch of one run, or raise `InputError`.

    Without `run_id`, that is the last run started in a directory with the name of `run_directory`.
    """
    runs = sorted(runs, key=lambda run: (run.origin.start_time, run.layout.epoch))
    name = PurePosixPath(create_origin(run_directory, 0).directory).name
    if run_id is None:
        matches = [run for run in runs if PurePosixPath(run.origin.directory).name == name]
    else:
        matches = [run for run in runs if run.layout.run_id == run_id]
    removed_ids = {run.layout.run_id for run in runs if run.is_removed}
    if len({(run.origin.machine, run.origin.directory) for run in matches}) == 1:
        run = matches[-1]
        if run.layout.run_id not in removed_ids:
            return run
        problem = (
            f"the hosts deleted {describe_run(run.layout.run_id, run.origin)}, after a launcher "
            "had collected and audited it; the results are only in that launcher's run directory"
        )
    else:
        criterion = f"a directory named {name!r}" if run_id is None else f"the ID {run_id!r}"
        problem = f"the hosts have {'several runs' if matches else 'no run'} with {criterion}"
    lines = [f"{run_directory}: has no {MANIFEST_NAME}, and {problem}"]
    origins = {run.layout.run_id: run.origin for run in runs}
    choices = [f"  {describe_run(*item)}" for item in origins.items() if item[0] not in removed_ids]
    if choices:
        lines += ["These runs can be recovered with --run-id:", *choices]
    raise InputError("\n".join(lines))


def _download_input(
    resources: contextlib.ExitStack, clients: list[DaemonClient], run_id: str
) -> RunConfig:
    """Return the first intact copy of the run's input."""
    problems = []
    for client in clients:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory("", "lighttime-")))
        try:
            client.download_input(run_id, directory)
            return load_run_config(directory)
        except (InputError, OSError) as error:
            problems.append(str(error).replace(str(directory), f"host {client.entry.name}"))
    raise InputError("\n".join([f"no host has an intact input of run {run_id}", *problems]))


def fetch_run(
    resources: contextlib.ExitStack, run_directory: Path, hosts_file: HostsFile, run_id: str | None
) -> tuple[RunConfig, Manifest]:
    """Download the run that `select_run` returns. The replay is valid until `resources` close."""
    key = read_key(hosts_file.key_file)
    holdings = []
    for entry in hosts_file.hosts:
        client = resources.enter_context(contextlib.closing(DaemonClient(entry, key)))
        holdings += [(run, client) for run in client.list_runs()]
    selected = select_run([run for run, _ in holdings], run_directory, run_id)
    layout = selected.layout
    clients = [client for run, client in holdings if run.layout.run_id == layout.run_id]
    run_config = _download_input(resources, clients, layout.run_id)
    layout = restore_launcher_keys(layout, hosts_file.hosts)
    runs = [run for run, _ in holdings if run.layout.run_id == layout.run_id]
    return run_config, msgspec.structs.replace(
        create_manifest(run_config, layout, selected.origin, hosts_file),
        # Only the hosts can now show that the epoch has not served.
        has_started=True,
        is_deployed=True,
        is_rebuilt=True,
        is_stopping=any(run.is_stopping for run in runs),
    )
