"""A digest of plain values, structures and arrays."""

import msgspec
import numpy as np
import xxhash


def compute_digest(value: object) -> str:
    return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode(value, enc_hook=_digest_array))


def _digest_array(array: object) -> bytes:
    return xxhash.xxh3_128_digest(np.ascontiguousarray(array).ravel().data)
