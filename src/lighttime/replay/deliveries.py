"""The delivery time of each planned submission."""

import zlib

import msgspec
import numpy as np

from lighttime.plan.model import IntArray


class Deliveries(msgspec.Struct, frozen=True):
    """Submission `n` of the flow `flow_names[i]` has the index `offsets[i] + n`."""

    flow_names: list[str]  # of the replayed plan, which a change may have altered
    offsets: list[int]  # with one more element than `flow_names`
    encoded_times: bytes

    @classmethod
    def encode_times(
        cls, flow_names: list[str], offsets: IntArray, times: IntArray
    ) -> "Deliveries":
        encoded = zlib.compress(np.diff(times, prepend=0).tobytes(), zlib.Z_BEST_SPEED)
        return cls(flow_names, offsets.tolist(), encoded)

    def decode_times(self) -> IntArray:
        """Return the plan time of each delivery in nanoseconds, or `NEVER`."""
        return np.frombuffer(zlib.decompress(self.encoded_times), np.int64).cumsum()

    def split_times(self) -> dict[str, IntArray]:
        """Return `decode_times` by flow name."""
        parts = np.split(self.decode_times(), self.offsets[1:-1])
        return dict(zip(self.flow_names, parts, strict=False))
