"""The trial code of `lighttime host`. Its fork server imports this module once for all trials."""

import multiprocessing
import os
import signal
import threading
from pathlib import Path
from typing import Final

import msgspec

from lighttime.cluster.remote.trial_server import SHARED_DIRECTORY_NAME
from lighttime.emulator.node_snapshots import import_state_modules
from lighttime.plan.garbage_collection import reduce_garbage_collection
from lighttime.protocol.routing import factory
from lighttime.replay import worker
from lighttime.replay.digests import compute_plugin_digest, compute_source_digest
from lighttime.replay.simulation import TrialResult
from lighttime.tuner.trials.remote import TrialArguments, load_model

_SOURCE_DIGEST: Final = compute_source_digest()
factory.warm_up()
import_state_modules()


def _exit_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)


def serve_trial(input_directory: Path, encoded_arguments: bytes) -> bytes:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    worker.initialize_worker()
    reduce_garbage_collection()
    arguments = msgspec.msgpack.decode(encoded_arguments, type=TrialArguments)
    plugin_digest = compute_plugin_digest(arguments.trial.settings)
    if (arguments.source_digest, arguments.plugin_digest) == (_SOURCE_DIGEST, plugin_digest):
        model = load_model(input_directory)
        directory = input_directory.with_name(SHARED_DIRECTORY_NAME)
        trial, limits = arguments.trial, arguments.limits
        result = worker.run_trial(model, trial, None, limits, shared_directory=directory)
    else:
        result = TrialResult(
            error=f"RunError: the daemon on {os.uname().nodename} has different source code; "
            "install the launcher's version of lighttime and its plugins there, and restart the "
            "daemon"
        )
    return msgspec.msgpack.encode(result)
