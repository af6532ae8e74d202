"""The `identity` file of a replica: whose it is, and the last epoch in which it was complete."""

from pathlib import Path
from typing import Final

import msgspec
from xxhash import xxh3_64_digest

from lighttime.plan.file_system import replace_file, sync_path
from lighttime.store.errors import CorruptStoreError, StoreError
from lighttime.store.file_io import create_entry

NO_EPOCH: Final = -1
_IDENTITY_NAME: Final = "identity"
_CHECKSUM_SIZE: Final = 8


class ReplicaIdentity(msgspec.Struct, frozen=True):
    run_id: str
    node: int
    host: str  # the name of the host that holds this replica
    epoch: int
    is_disposable: bool = False  # a fast-forward wrote all its frames, so it can be recomputed


def read_identity(directory: Path) -> ReplicaIdentity | None:
    """Return the identity of the replica in `directory`, or None if it is absent or damaged."""
    try:
        data = (directory / _IDENTITY_NAME).read_bytes()
    except OSError:
        return None
    checksum, body = data[:_CHECKSUM_SIZE], data[_CHECKSUM_SIZE:]
    if checksum != xxh3_64_digest(body):
        return None
    return msgspec.msgpack.decode(body, type=ReplicaIdentity)


def verify_identity(directory: Path, expected: ReplicaIdentity) -> ReplicaIdentity | None:
    """Like `read_identity`, but raise StoreError for a replica of another run or node."""
    identity = read_identity(directory)
    if identity and (identity.run_id, identity.node) != (expected.run_id, expected.node):
        raise StoreError(
            f"{directory} holds node {identity.node} of run {identity.run_id} from host "
            f"{identity.host}; expected node {expected.node} of run {expected.run_id}"
        )
    return identity


def repair_identity(directory: Path, identity: ReplicaIdentity) -> None:
    """Write `identity`, which `directory` had, again if its file is absent or damaged."""
    if read_identity(directory) is None:
        try:
            write_identity(directory, identity)
        except FileNotFoundError as error:
            raise CorruptStoreError(f"{directory} was deleted while it was open") from error


def write_identity(directory: Path, identity: ReplicaIdentity) -> None:
    """Durably replace the identity. On a full disk, wait for free space."""
    body = msgspec.msgpack.encode(identity)

    def replace_identity(path: Path) -> None:
        with replace_file(path) as temporary_path:
            temporary_path.write_bytes(xxh3_64_digest(body) + body)

    create_entry(directory / _IDENTITY_NAME, replace_identity)
    sync_path(directory)
