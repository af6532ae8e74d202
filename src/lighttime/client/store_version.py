"""The text form of a store's frame, in which an application keeps it across its own restarts."""

from contextlib import suppress

from xxhash import xxh32_hexdigest

from lighttime.plan.errors import InputError
from lighttime.store.interface import FrameId


def format_store_version(run_id: str, node: int, frame: FrameId) -> str:
    """The checksum keeps damaged text, or that of another run, from failing a sound run."""
    text = f"{node}-{frame.sequence}-{frame.nonce:016x}"
    return f"{text}-{xxh32_hexdigest(f'{run_id}-{text}'.encode())}"


def parse_store_version(run_id: str, text: str) -> tuple[int, FrameId]:
    """Return the node and the frame, or raise `InputError`."""
    with suppress(ValueError):
        node, sequence, nonce, _ = text.split("-")
        result = int(node), FrameId(int(sequence), int(nonce, 16))
        if format_store_version(run_id, *result) == text.strip():
            return result
    raise InputError(f"{text!r} is not a store_version of the run {run_id}")
