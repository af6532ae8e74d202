"""Sends trials to a host, which draws the sample and builds the routing tables itself."""

import contextlib
import tempfile
import zlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from lighttime.cluster.local.resources import Machine
from lighttime.cluster.manifest import RunError
from lighttime.cluster.remote.trial_server import HOST_MEMORY_SHARE
from lighttime.cluster.remote.trials import TrialHost, open_trial_hosts
from lighttime.plan.constants import UNLIMITED
from lighttime.replay.digests import compute_plugin_digest, compute_source_digest
from lighttime.replay.pools import WorkerPool
from lighttime.replay.runner import Hosts, Observer
from lighttime.replay.samples import SampleModel
from lighttime.replay.simulation import ReplayLimits, TrialResult
from lighttime.replay.worker import Trial
from lighttime.tuner.trials.target_samples import TargetSampleModel

_MODEL_NAME: Final = "model"


class TrialArguments(msgspec.Struct, frozen=True):
    trial: Trial
    limits: ReplayLimits
    source_digest: str
    plugin_digest: str = ""


def _encode_array(array: NDArray[Any]) -> object:
    return (array.dtype.str, array.shape, array.tobytes()) if array.ndim else array.item()


def _decode_array(_: type, fields: tuple[str, list[int], bytes]) -> NDArray[Any]:
    data_type, shape, data = fields
    return np.frombuffer(data, data_type).reshape(shape).copy()


def save_model(model: SampleModel, directory: Path) -> None:
    encoded = msgspec.msgpack.encode(model, enc_hook=_encode_array)
    (directory / _MODEL_NAME).write_bytes(zlib.compress(encoded, zlib.Z_BEST_SPEED))


def load_model(directory: Path) -> SampleModel:
    encoded = zlib.decompress((directory / _MODEL_NAME).read_bytes())
    return msgspec.msgpack.decode(encoded, type=TargetSampleModel, dec_hook=_decode_array)


def _resize_pool(pool: WorkerPool, job_count: int | None, machine: Machine) -> None:
    pool.core_count = min(job_count or UNLIMITED, machine.core_count)
    pool.memory_bytes = int(HOST_MEMORY_SHARE * machine.memory_bytes)


@contextlib.contextmanager
def _open_host_pools(
    hosts_path: Path, model: SampleModel, job_count: int | None, observer: Observer
) -> Iterator[list[WorkerPool]]:
    """Yield a pool for each host, by descending core speed. A trial occupies one thread here."""
    with (
        tempfile.TemporaryDirectory("", "lighttime-") as directory,
        ThreadPoolExecutor(UNLIMITED) as executor,
        open_trial_hosts(hosts_path, observer.show_message) as hosts,
    ):
        save_model(model, Path(directory))
        pools = []
        for host in sorted(hosts, key=lambda host: -host.machine.core_speed if host.machine else 0):
            run_trial = partial(_run_remote_trial, host, Path(directory))
            pools.append(pool := WorkerPool(partial(executor.submit, run_trial), host=host))
            host.on_first_answer = partial(_resize_pool, pool, job_count)
            if host.machine:
                host.on_first_answer(host.machine)
            else:
                host.mark_lost()
        yield pools


def bind_hosts(hosts_path: Path | str | None) -> Hosts | None:
    """Return the `hosts` argument of the replay service for the hosts file at `hosts_path`."""
    return partial(_open_host_pools, Path(hosts_path)) if hosts_path else None


def _run_remote_trial(
    host: TrialHost, model_directory: Path, trial: Trial, limits: ReplayLimits
) -> TrialResult:
    """Return the result of `worker.run_trial` on `host`. Raise OSError if `host` is lost."""
    limits = msgspec.structs.replace(limits, memory_bytes=None)  # the daemon limits the total
    digests = compute_source_digest(), compute_plugin_digest(trial.settings)
    arguments = msgspec.msgpack.encode(TrialArguments(trial, limits, *digests))
    try:
        encoded = host.run_trial(model_directory, arguments)
    except RunError as error:
        return TrialResult(error=f"RunError: {error}")
    if not encoded:
        return TrialResult(is_out_of_memory=True)
    return msgspec.msgpack.decode(encoded, type=TrialResult)
