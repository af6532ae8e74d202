"""Application API of a paced run."""

from lighttime.client.api import Client
from lighttime.client.endpoints import RunEndedError
from lighttime.client.errors import (
    ClientError,
    CorruptPayloadError,
    DiskFullError,
    EndpointBusyError,
    KeyConflictError,
    NodeDownError,
    NodeUnreachableError,
    RolledBackError,
    StorageFullError,
)
from lighttime.client.model import Bundle, ExpiryReport, Receipt, Submission
from lighttime.client.receiver import Receiver
from lighttime.emulator.client_protocol import MAX_PAYLOAD_SIZE
from lighttime.plan.errors import InputError

__all__ = [
    "MAX_PAYLOAD_SIZE",
    "Bundle",
    "Client",
    "ClientError",
    "CorruptPayloadError",
    "DiskFullError",
    "EndpointBusyError",
    "ExpiryReport",
    "InputError",
    "KeyConflictError",
    "NodeDownError",
    "NodeUnreachableError",
    "Receipt",
    "Receiver",
    "RolledBackError",
    "RunEndedError",
    "StorageFullError",
    "Submission",
]
