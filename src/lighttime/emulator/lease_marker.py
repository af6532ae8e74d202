"""Tells the nodes of a host that no majority renews its lease.

The daemon itself refuses the clients that it relays. A node must refuse its TCPCL peers.
"""

import contextlib
from pathlib import Path
from typing import Final

_FILE_NAME: Final = "expired-lease"


def is_lease_expired(runtime_directory: Path) -> bool:
    return (runtime_directory / _FILE_NAME).exists()


def record_lease_expiry(runtime_directory: Path) -> None:
    (runtime_directory / _FILE_NAME).touch(0o600)


def record_lease_renewal(runtime_directory: Path) -> None:
    with contextlib.suppress(FileNotFoundError):
        (runtime_directory / _FILE_NAME).unlink()
