"""What the processes of a host need to write, copy and restore checkpoints."""

import hashlib
import logging
import sys
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass, field
from pathlib import Path
from typing import Final

from xxhash import xxh3_128

from lighttime.emulator.checkpoints.period import PERIOD_VARIABLE, read_period_variable
from lighttime.emulator.checkpoints.state_pickle import SharedObjects
from lighttime.plan.errors import InputError
from lighttime.scenario.run_config import RunConfig
from lighttime.transport.cluster_key import ensure_user_key, read_key

_logger: Final = logging.getLogger(__name__)


@dataclass(frozen=True)
class StateCodec:
    shared_objects: SharedObjects
    tag_key: bytes = field(repr=False)


@dataclass(frozen=True)
class CheckpointConfig:
    directory: Path
    runtime_directory: Path
    codec: StateCodec | None  # None disables checkpoints, so that a rollback is to plan time 0
    nodes: list[int]  # of this host
    store_directories: list[Path]  # of all nodes
    writer_limit: AbstractContextManager[None] = field(default_factory=nullcontext)
    # The remaining fields are empty on a single machine.
    run_id: str = ""
    cluster_key: bytes | None = field(default=None, repr=False)
    # Of the hosts that keep checkpoints, in the order in which this one, the last, tries them.
    addresses: list[tuple[str, int]] = field(default_factory=list)
    # Of those that have nodes. The run cannot advance without them.
    required_addresses: frozenset[tuple[str, int]] = frozenset()


def _compute_tag_key(secret: bytes, input_directory: Path) -> bytes:
    """Return a key that is the same on hosts with equal source, Python version and input."""
    package = Path(__file__).parents[2]
    digest = xxh3_128(repr(sys.version_info[:2]).encode())
    for path in [*sorted(package.rglob("*.py")), *sorted(input_directory.rglob("*"))]:
        if path.is_file():
            with path.open("rb") as file:
                digest.update(hashlib.file_digest(file, xxh3_128).digest())
    return hashlib.blake2b(b"checkpoint" + secret + digest.digest()).digest()


def create_codec(
    run_config: RunConfig, input_directory: Path, cluster_key: bytes | None
) -> StateCodec | None:
    """Return None if the run writes no checkpoints. Call it in the parent of the node processes."""
    if read_period_variable() == 0:
        _logger.warning("writing no checkpoints: %s is 0", PERIOD_VARIABLE)
        return None
    try:
        secret = cluster_key or read_key(ensure_user_key())
    except (InputError, OSError, RuntimeError) as error:  # the user has no usable home directory
        _logger.warning("writing no checkpoints: %s", error)
        return None
    return StateCodec(SharedObjects(run_config), _compute_tag_key(secret, input_directory))
