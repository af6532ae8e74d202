"""Errors of the client API. Invalid arguments raise `InputError`."""

from typing import Final

from lighttime.client.endpoints import RunEndedError
from lighttime.emulator.client_protocol import Failure, FailureReason
from lighttime.plan.errors import InputError


class ClientError(Exception):
    """A valid request failed, and may succeed later."""


class StorageFullError(ClientError):
    """The source node has no space. It did not accept the submission."""


class DiskFullError(StorageFullError):
    """The disk of the source's host or mirror is full, whatever the node's storage budget."""


class NodeDownError(ClientError):
    """The node is down after a scripted crash. The request had no effect."""


class NodeUnreachableError(ClientError):
    """The node did not answer within the timeout. The request may have taken effect."""


class EndpointBusyError(ClientError):
    """Another receiver is reading the endpoint."""


class RolledBackError(ClientError):
    """The node's store lacks a commit that this client has seen. The run has failed."""


class CorruptPayloadError(Exception):
    """A host's disk has damaged a payload beyond repair."""


class KeyConflictError(InputError):
    """The idempotency key was already used with another payload or other options."""


_ERROR_TYPES: Final[dict[FailureReason, type[ClientError] | type[InputError]]] = {
    "invalid": InputError,
    "key_conflict": KeyConflictError,
    "storage_full": StorageFullError,
    "disk_full": DiskFullError,
    "interrupted": NodeUnreachableError,
    "damaged": ClientError,
    "starting": NodeUnreachableError,
    "down": NodeDownError,
    "ended": RunEndedError,
    "busy": EndpointBusyError,
    "replaced": EndpointBusyError,
    "rolled_back": RolledBackError,
}


def create_error(failure: Failure) -> ClientError | InputError:
    return _ERROR_TYPES[failure.reason](failure.text)
