"""Audits what the hosts that answer have of a run that a stop could not close."""

import shutil
import tempfile
from pathlib import Path
from typing import Final

from lighttime.analysis.audit.run_directory import audit_run
from lighttime.cluster.host import Host
from lighttime.cluster.launch.deployment import Deployment
from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.local.process_lock import hold_file_lock
from lighttime.cluster.manifest import get_lock_path, read_manifest
from lighttime.cluster.remote.remote_host import RemoteHost
from lighttime.ledger.export import get_ledger_path
from lighttime.plan.units import format_count

_MAX_NAMED_NODE_COUNT: Final = 10


def audit_partial_results(directory: Path, deployment: Deployment, start_time: float) -> str:
    """Write a summary whose audit fails, and return a sentence that says what is unknown.

    The run is not recorded as closed, so a later `resume` replaces the ledgers and the summary.
    """
    layout = deployment.layout
    statuses = deployment.poll_hosts()
    nodes = range(len(layout.node_names))
    with (
        hold_file_lock(get_lock_path(directory, "audit")),
        tempfile.TemporaryDirectory(prefix="partial-", dir=directory) as name,
    ):
        if read_manifest(directory).closed_nodes:
            return "Another launcher has collected the results"

        def collect_ledgers(index: int, host: Host) -> None:
            if statuses[index].epoch == layout.epoch and isinstance(host, RemoteHost):
                host.collect_open_ledgers(Path(name))

        deployment.notify_hosts(collect_ledgers)
        (Path(name) / "ledger").mkdir(exist_ok=True)
        shutil.rmtree(directory / "ledger", ignore_errors=True)
        (Path(name) / "ledger").rename(directory / "ledger")
        progress = HostState(directory, layout.run_id).read_statuses(list(nodes))
        audit_run(directory, start_time, min(node.plan_time for node in progress))
        unknown = [n for n in nodes if not get_ledger_path(directory / "ledger", n).exists()]
    text = "The summary and the report are partial: a node's last records may be missing"
    if unknown:
        names = ", ".join(map(layout.describe_node, unknown[:_MAX_NAMED_NODE_COUNT]))
        names += ", ..." * (len(unknown) > _MAX_NAMED_NODE_COUNT)
        text += f", and nothing is known of {format_count(len(unknown), 'node')} ({names})"
    return text
