"""The private extension block that describes a client submission."""

from typing import Annotated

import cbor2
import msgspec

_Number = Annotated[int, msgspec.Meta(ge=0, le=(1 << 63) - 1)]


class Metadata(msgspec.Struct, frozen=True, omit_defaults=True):
    name: bytes = b""  # a file name
    source: str = ""  # the external endpoint that sent the payload through TCPCL
    destination: tuple[_Number, _Number] | None = None  # an external ipn node and service
    identity: bytes = b""  # a hash that is equal for all submissions of one external bundle


def encode_metadata(metadata: Metadata) -> bytes:
    """Return the block's data: a CBOR map, or nothing if the block is not needed."""
    fields = msgspec.to_builtins(metadata, builtin_types=(bytes,))
    return cbor2.dumps(fields) if fields else b""


def decode_metadata(data: bytes) -> Metadata:
    """Raise ValueError unless `data` is a result of `encode_metadata`."""
    try:
        return msgspec.convert(cbor2.loads(data), Metadata) if data else Metadata()
    except (cbor2.CBORDecodeError, msgspec.ValidationError) as error:
        raise ValueError(f"invalid metadata: {error}") from error
