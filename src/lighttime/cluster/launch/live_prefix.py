"""Reads what a run in progress has recorded, from all of its hosts."""

import contextlib
import tempfile
from collections.abc import Iterator
from pathlib import Path

from lighttime.analysis.ledger_prefix import RunPrefix, open_prefix
from lighttime.cluster.errors import RunError
from lighttime.cluster.host import Host
from lighttime.cluster.launch.deployment import Deployment
from lighttime.cluster.launch.host_commands import fetch_commands
from lighttime.cluster.launch.status import poll_run
from lighttime.plan.errors import InputError


@contextlib.contextmanager
def open_live_prefix(run_directory: Path) -> Iterator[RunPrefix]:
    """Yield the records up to the time that all nodes have reached. They are a temporary copy."""
    manifest, status, _ = poll_run(run_directory)
    if manifest.in_process:
        raise InputError(f"{run_directory}: an in-process run has no report until it ends")
    if status.state not in ("running", "paused"):
        causes = "".join(f", and waits for {cause}" for cause in status.waiting_for[:1])
        advice = "`lighttime resume` completes it" if status.state == "interrupted" else "try again"
        raise InputError(f"{run_directory}: the run is {status.state}{causes}; {advice}")
    fetch_commands(run_directory)
    node_hosts = set(manifest.layout.node_hosts)
    with tempfile.TemporaryDirectory(prefix="lighttime-report-") as name:

        def collect_ledgers(index: int, host: Host) -> None:
            if index in node_hosts:
                host.collect_live_ledgers(Path(name))

        try:
            with contextlib.closing(Deployment.open(run_directory, manifest)) as deployment:
                deployment.map_hosts(collect_ledgers)
            if poll_run(run_directory)[0].layout.epoch != manifest.layout.epoch:
                raise RunError("its nodes have moved")
        except (OSError, RunError) as error:
            raise InputError(f"{run_directory}: cannot read the run's ledgers: {error}") from error
        yield open_prefix(run_directory, Path(name))
