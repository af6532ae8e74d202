"""Store failures that restarting the node does not fix."""


class StoreError(Exception):
    """The store cannot be used. The message says what is missing."""


class CorruptStoreError(StoreError):
    """Committed data is missing or fails its checksum."""


class DivergedError(StoreError):
    """Each of two replicas has confirmed frames that the other lacks."""


class RolledBackStoreError(StoreError):
    """A store lacks a frame that a witness or a client knows to be confirmed."""


class DiskFullError(StoreError):
    """A host's disk has stayed full. The message names it."""


class StoreLockedError(StoreError):
    """Another process has the store open."""


class FencedError(StoreError):
    """A later incarnation of the node has taken over its mirror."""
