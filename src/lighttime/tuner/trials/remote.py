"""Sends trials to a host, which draws the sample and builds the routing tables itself."""

import zlib
from concurrent.futures import Executor, Future
from pathlib import Path
from typing import Any, Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from lighttime.analysis.trial.digests import compute_plugin_digest, compute_source_digest
from lighttime.analysis.trial.replay import ReplayLimits, TrialResult
from lighttime.cluster.manifest import RunError
from lighttime.cluster.remote.trials import TrialHost
from lighttime.tuner.trials.samples import SampleModel
from lighttime.tuner.trials.worker import Trial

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
    return msgspec.msgpack.decode(encoded, type=SampleModel, dec_hook=_decode_array)


def submit_remote_trial(
    executor: Executor, host: TrialHost, model_directory: Path, trial: Trial, limits: ReplayLimits
) -> Future[TrialResult]:
    return executor.submit(_run_remote_trial, host, model_directory, trial, limits)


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
