"""What the components of an agent need from those that are layered above them."""

from lighttime.protocol.custody.holdings import BundleRange, Holding
from lighttime.protocol.routing.interface import Decision


class NextHop:
    """A neighbor, as the forwarder sees it."""

    def forward_range(self, bundle_range: BundleRange, decision: Decision, reason: int) -> None:
        """Queue `bundle_range`, or hold it if the neighbor has no storage for it."""
        raise NotImplementedError

    def can_store(self, holding: Holding) -> bool:
        """Return whether the neighbor would admit a bundle of `holding` when empty."""
        raise NotImplementedError

    def select_displaced(self, size: int, priority: int) -> list[BundleRange]:
        """Return the last `size` queued bytes below `priority`, in whole bundles."""
        raise NotImplementedError

    def request_service(self) -> None:
        """Make the transmitters examine the queues at the end of the current event."""
        raise NotImplementedError


class TransferClient:
    """A neighbor's flow control, as its custody transfers see it."""

    def hold_range(self, bundle_range: BundleRange) -> None:
        """Keep a range that the neighbor has refused until it advertises storage."""
        raise NotImplementedError

    def end_flight(self, traffic_class: int, charge: int) -> None:
        """Stop counting `charge` bytes of a closed or abandoned transfer against the credit."""
        raise NotImplementedError


class StatusSource:
    """This node's storage state, as the signals to one neighbor report it."""

    def build_status(self, flags: int) -> bytes:
        """Return the status block of a signal that is sent now with the STATUS_* `flags`."""
        raise NotImplementedError

    def get_signal_limit(self) -> int:
        """Return the unsignalled charge at which a signal is due at once."""
        raise NotImplementedError
