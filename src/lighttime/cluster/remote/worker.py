"""A host daemon's subprocess, which exports the ledgers of the run directory in its argument."""

import os
import sys
import threading
from pathlib import Path

from lighttime.plan.garbage_collection import reduce_garbage_collection


def export_run(directory: Path) -> None:
    from lighttime.cluster.local.local_host import LocalHost

    LocalHost(directory, directory.name).collect_results(directory)


def _exit_with_daemon() -> None:
    os.read(0, 1)  # the daemon holds the other end of this pipe
    os._exit(1)


if __name__ == "__main__":
    reduce_garbage_collection()
    threading.Thread(target=_exit_with_daemon, daemon=True).start()
    export_run(Path(sys.argv[1]))
