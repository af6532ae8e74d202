"""What the components of an agent need from those that are layered above them."""


class StatusSource:
    """This node's storage state, as the signals to one neighbor report it."""

    def build_status(self, flags: int) -> bytes:
        """Return the status block of a signal that is sent now with the STATUS_* `flags`."""
        raise NotImplementedError

    def get_signal_limit(self) -> int:
        """Return the unsignalled charge at which a signal is due at once."""
        raise NotImplementedError
