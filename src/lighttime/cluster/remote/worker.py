"""A host daemon's subprocess, which exports the results of the run directory in its argument.

Its input is a line with the request. It writes an expected failure as one line of error output.
"""

import os
import sys
import threading
from pathlib import Path
from typing import Final

import msgspec

from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.local.process_lock import hold_file_lock
from lighttime.cluster.manifest import RunError
from lighttime.cluster.remote.messages import CollectHeldBundles, CollectOpenLedgers, ExportRequest
from lighttime.plan.errors import InputError
from lighttime.plan.garbage_collection import reduce_garbage_collection

EXIT_REFUSED: Final = 2
EXPORT_LOCK_NAME: Final = "export.lock"


def check_stores_exist(state: HostState) -> None:
    if state.removed_path.exists():
        raise RunError(f"the stores of run {state.run_id} were deleted after its audit")


def export_run(directory: Path, request: ExportRequest) -> None:
    from lighttime.cluster.local.local_host import LocalHost
    from lighttime.cluster.local.results import export_open_ledgers, export_readable_bundles

    host = LocalHost(directory, directory.name)
    # Launchers of several run directories may ask at the same time.
    with hold_file_lock(host.state.control_directory / EXPORT_LOCK_NAME):
        check_stores_exist(host.state)
        if isinstance(request, CollectHeldBundles):
            export_readable_bundles(
                host.state,
                request.nodes,
                has_ended=request.has_ended,
                reads_mirrors=request.reads_mirrors,
            )
        elif isinstance(request, CollectOpenLedgers):
            export_open_ledgers(host.state)
        else:
            host.collect_results(directory)


def _exit_with_daemon() -> None:
    os.read(0, 1)  # the daemon holds the other end of this pipe
    os._exit(1)


if __name__ == "__main__":
    reduce_garbage_collection()
    export_request = msgspec.json.decode(sys.stdin.buffer.readline(), type=ExportRequest)
    threading.Thread(target=_exit_with_daemon, daemon=True).start()
    try:
        export_run(Path(sys.argv[1]), export_request)
    except (OSError, InputError, RunError) as error:
        print(error, file=sys.stderr)
        sys.exit(EXIT_REFUSED)
