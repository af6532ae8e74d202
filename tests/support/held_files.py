"""Gives a run on one machine the files that a run on hosts has instead of stores."""

import shutil

from lighttime.client.acknowledgements import RECORD_PATH
from lighttime.client.held_bundles import export_held_bundles, get_payload_path
from lighttime.store.payload_ranges import read_payload_ranges


def copy_as_original(run_directory, target):
    """Copy an ended run without the record by which a receiver tells a copy from its original."""
    return shutil.copytree(run_directory, target, ignore=shutil.ignore_patterns(RECORD_PATH.name))


def write_held_files(run_directory, node, node_name):
    """Write the files in RUN/held that a launcher would collect from the store in RUN/nodes."""
    export_held_bundles(run_directory / "nodes" / node_name, run_directory, node)
    path = get_payload_path(run_directory, node)
    path.write_bytes(b"".join(read_payload_ranges(path).read_chunks(100_000)))
