"""A host daemon's subprocess for heavy work: `export DIRECTORY` or `trial DIRECTORY`."""

import os
import sys
import threading
from pathlib import Path


def run_trial(directory: Path) -> None:
    """Replay `directory/input` in-process; write node `i`'s ledger rows to `directory/ledger/i`."""
    import zstandard

    from lighttime.emulator.in_process import run_in_process
    from lighttime.scenario.run_config_files import load_run_config

    (directory / "ledger").mkdir()
    for node, rows in enumerate(run_in_process(load_run_config(directory / "input"))):
        (directory / "ledger" / str(node)).write_bytes(zstandard.compress(rows, 1))


def export_run(directory: Path) -> None:
    from lighttime.cluster.local.host_state import HostState
    from lighttime.cluster.local.results import export_results

    export_results(HostState(directory, directory.name))


def _exit_with_daemon() -> None:
    os.read(0, 1)  # the daemon holds the other end of this pipe
    os._exit(1)


if __name__ == "__main__":
    threading.Thread(target=_exit_with_daemon, daemon=True).start()
    {"trial": run_trial, "export": export_run}[sys.argv[1]](Path(sys.argv[2]))
