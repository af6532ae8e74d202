"""Digests that decide whether a stored result can be reused."""

import functools
from pathlib import Path

import msgspec
import numpy as np
import xxhash

import lighttime


def compute_digest(value: object) -> str:
    return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode(value, enc_hook=_encode_array))


def _encode_array(array: object) -> bytes:
    return np.asarray(array).tobytes()


@functools.cache
def compute_source_digest() -> str:
    """Identify the package's code: a result is valid only for the code that produced it."""
    sources = sorted(Path(lighttime.__file__).parent.rglob("*.py"))
    return compute_digest([source.read_bytes() for source in sources])


def compute_context_digest(value: object) -> str:
    return compute_digest((value, compute_source_digest()))
