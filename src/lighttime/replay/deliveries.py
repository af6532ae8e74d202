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
    encoded_missing_sizes: bytes = b""  # empty if no delivery lacks best-effort bytes

    @classmethod
    def encode_times(
        cls,
        flow_names: list[str],
        offsets: IntArray,
        times: IntArray,
        missing_sizes: IntArray | None,
    ) -> "Deliveries":
        encoded = zlib.compress(np.diff(times, prepend=0).tobytes(), zlib.Z_BEST_SPEED)
        sizes = (
            b""
            if missing_sizes is None
            else zlib.compress(missing_sizes.tobytes(), zlib.Z_BEST_SPEED)
        )
        return cls(flow_names, offsets.tolist(), encoded, sizes)

    def decode_times(self) -> IntArray:
        """Return the plan time of each delivery in nanoseconds, or `NEVER`."""
        return np.frombuffer(zlib.decompress(self.encoded_times), np.int64).cumsum()

    def split_times(self) -> dict[str, IntArray]:
        """Return `decode_times` by flow name."""
        return self._split_by_flow(self.decode_times())

    def split_missing_sizes(self) -> dict[str, IntArray]:
        """Return the best-effort bytes that each delivery lacks, by flow name, if any does."""
        if not self.encoded_missing_sizes:
            return {}
        sizes = np.frombuffer(zlib.decompress(self.encoded_missing_sizes), np.int64)
        return self._split_by_flow(sizes)

    def _split_by_flow(self, values: IntArray) -> dict[str, IntArray]:
        return dict(zip(self.flow_names, np.split(values, self.offsets[1:-1]), strict=False))
