"""Decides which replicas of a node suffice to commit and to recover, without I/O.

A frame is durable on the store and any one mirror. The store alone, or else all mirrors together,
therefore have every confirmed frame: they are a *read quorum*. See docs/internals/storage.md.
"""

from collections.abc import Collection, Iterable, Mapping

import msgspec
from msgspec.structs import replace

from lighttime.store.errors import FencedError
from lighttime.store.history import History, check_replacement
from lighttime.store.identity import NO_EPOCH
from lighttime.store.interface import FrameId
from lighttime.store.log_format import Member

OWN_REPLICA = ""  # in `ReplicaSelection`, in place of a mirror's host


class ReplicaState(msgspec.Struct, frozen=True, array_like=True):
    """The default is an empty replica."""

    history: History = History()
    identity_epoch: int = NO_EPOCH  # counts only for frames that record no epoch themselves
    host: str = ""  # in its identity
    is_store: bool = False  # it is in a store directory
    is_suspect: bool = False  # its host knows that it may be a backup; see `RestoreGuard`
    is_verified: bool = False  # its `RestoreGuard` has a version, which shows that it is none
    # By its `RestoreGuard`, clients may rely on its frames up to this one; 0 if that is unknown.
    acknowledged_sequence: int = 0

    def is_complete(self, required_epoch: int) -> bool:
        history = self.history
        return history.sequence > 0 and history.get_epoch(self.identity_epoch) >= required_epoch

    def has_acknowledged_frame(self) -> bool:
        return 0 < self.acknowledged_sequence <= self.history.sequence

    def is_writer(self) -> bool:
        """Return whether its node wrote it, although it may since have become a mirror."""
        return self.is_store or any(item.host == self.host for item in self.history.members[:1])


def find_mirrored_sequence(
    mirrors: Collection[Member], synced_sequences: Mapping[str, int], durable_sequence: int
) -> int:
    """Return the last frame that a mirror which counts has synced.

    A new mirror counts once the frame that adds it is durable, so the retained one names it.
    """
    hosts = (item.host for item in mirrors if item.first_sequence <= durable_sequence)
    return max((synced_sequences.get(host, 0) for host in hosts), default=0)


def confirm_synced_frame(history: History, host: str, frame: FrameId) -> History:
    """Return the `history` of the mirror on `host`, given that its store has synced `frame`.

    If the mirror counts, that frame is durable, although only a later frame would record it.
    """
    confirmed = history.confirmed_sequence
    is_counted = find_mirrored_sequence(history.get_mirrors(), {host: 1}, confirmed) > 0
    is_servable = frame.sequence <= history.get_servable_frame().sequence
    if is_counted and is_servable and confirmed < frame.sequence and history.has_frame(frame):
        return replace(history, confirmed_sequence=frame.sequence)
    return history


def can_send_early(members: list[Member]) -> bool:
    """Return whether a frame with `members` may reach a mirror before the store has synced it.

    A mirror that names fewer members than a restarted store would pass for a read quorum.
    """
    return not members


def change_mirrors(
    members: list[Member], hosts: list[str], sequence: int, synced_sequences: Mapping[str, int]
) -> list[Member]:
    """Return the members from frame `sequence` on. `hosts` must retain a mirror that counts."""
    mirrors = {host: Member(host, sequence, synced_sequences.get(host, 0)) for host in hosts}
    mirrors.update((item.host, item) for item in members[1:] if item.host in hosts)
    return [members[0], *mirrors.values()]


def check_rejected_term(history: History, host: str, node: int) -> None:
    """Raise FencedError if a later incarnation may have caused `host` to reject a running node.

    Such an incarnation takes over all members. A killed recovery may have taken any other mirror.
    """
    if any(mirror.host == host for mirror in history.get_mirrors()):
        raise FencedError(f"another incarnation of node {node} has taken over its mirror")


def is_rolled_back(replica: ReplicaState, confirmed_sequence: int) -> bool:
    """Return whether the complete `replica` lacks a frame that needed it to be confirmed."""
    is_sole_mirror = all(item.host == replica.host for item in replica.history.get_mirrors())
    is_in_every_commit = is_sole_mirror or replica.is_writer()
    return is_in_every_commit and replica.history.sequence < confirmed_sequence


def find_confirmed_sequence(replicas: Iterable[ReplicaState]) -> int:
    return max((item.history.confirmed_sequence for item in replicas), default=0)


def _find_newest(replicas: Collection[ReplicaState]) -> History:
    return max((item.history for item in replicas), key=History.get_version)


def has_read_quorum(replicas: Collection[ReplicaState], required_epoch: int) -> bool:
    """Return whether the newest of `replicas` has all confirmed frames.

    An empty, outdated or suspect replica does not count. One of an epoch after `required_epoch`
    suffices, because that epoch has recovered from a read quorum and confirmed nothing.

    If an acknowledged frame is lost, any replica whose host has rebooted may be a backup too. The
    others still count, because a mirror that is no member also acknowledges unconfirmed frames.
    """
    complete = [item for item in replicas if item.is_complete(required_epoch)]
    counted = [item for item in complete if not item.is_suspect]
    sequence = max((item.history.sequence for item in complete), default=0)
    if any(item.acknowledged_sequence > max(sequence, item.history.sequence) for item in replicas):
        counted = [item for item in counted if item.is_verified or item.has_acknowledged_frame()]
    if not counted:
        return False
    if any(item.is_writer() or item.is_complete(required_epoch + 1) for item in counted):
        return True
    return all(
        any(item.host == host and item.history.sequence >= synced_sequence for item in counted)
        for host, _, synced_sequence in _find_newest(complete).get_mirrors()
    )


class ReplicaSelection:
    """Chooses, among a store and its mirrors, the replica from which a node continues in `epoch`.

    A replica is *current* if it reaches `required_sequence` and was complete in `required_epoch`
    or later. Without `needs_quorum`, any current replica suffices.
    """

    def __init__(
        self, name: str, own: ReplicaState, epoch: int, required_epoch: int, required_sequence: int
    ) -> None:
        self.name = name
        self.history = own.history
        self.required_epoch = required_epoch
        self.required_sequence = required_sequence
        self.replicas = {OWN_REPLICA: own}  # by host
        self.needs_quorum = required_epoch > NO_EPOCH
        self._epoch = epoch

    def add_replica(self, host: str, replica: ReplicaState) -> None:
        self.replicas[host] = replica

    def can_skip_mirrors(self) -> bool:
        """Return whether the store is known to be intact, so one of two mirrors may be down."""
        is_verified = self.replicas[OWN_REPLICA].is_verified and self.required_epoch == self._epoch
        return is_verified and len(self.history.get_mirrors()) > 1 and self.can_continue()

    def list_members(self, initial_members: list[Member]) -> list[Member]:
        """Return the node's replicas, as far as the compared ones show them."""
        newest = _find_newest(self.replicas.values())
        return (newest.members if newest.get_epoch() == self._epoch else []) or initial_members

    def list_pending_hosts(
        self, initial_members: list[Member], previous_hosts: list[str], known_hosts: Collection[str]
    ) -> list[str]:
        """Return the mirrors that must still be compared, and afterwards the one to be copied."""
        hosts = [*previous_hosts, *(item.host for item in self.list_members(initial_members)[1:])]
        # A node of the previous epoch may have replaced a mirror after this epoch was planned.
        hosts += [mirror.host for mirror in _find_newest(self.replicas.values()).get_mirrors()]
        if hosts := [host for host in hosts if host in known_hosts and host not in self.replicas]:
            return hosts
        hosts = [host for host in known_hosts if host not in self.replicas]
        if hosts and self._may_have_other_members(initial_members):
            return hosts
        source = self.select_source()
        return [] if source is None or source == OWN_REPLICA else [source]

    def _may_have_other_members(self, initial_members: list[Member]) -> bool:
        """A change of members reaches the store and one mirror, and both may be backups."""
        mirrors = self.list_members(initial_members)[1:]
        return self.required_epoch == self._epoch and not (
            self.replicas[OWN_REPLICA].is_verified
            or all(self.replicas.get(item.host, ReplicaState()).is_verified for item in mirrors)
        )

    def is_store_rolled_back(self) -> bool:
        own, sequence = self.replicas[OWN_REPLICA], find_confirmed_sequence(self.replicas.values())
        return own.is_complete(self.required_epoch) and is_rolled_back(own, sequence)

    def has_current_replica(self) -> bool:
        return any(map(self._is_current, self.replicas.values()))

    def select_source(self) -> str | None:
        """Return the host of the newest current replica, or None if there is no read quorum.

        Raise DivergedError if that replica lacks confirmed frames of another one.
        """
        replicas = self.replicas
        hosts = [host for host, replica in replicas.items() if self._is_current(replica)]
        if not hosts:
            return None
        source = max(hosts, key=lambda host: replicas[host].history.get_version())
        for host, replica in replicas.items():
            names = map(self._describe_replica, (host, source))
            check_replacement(replica.history, replicas[source].history, *names)
        sequence = find_confirmed_sequence(replicas.values())
        states = [
            replace(item, is_suspect=True) if is_rolled_back(item, sequence) else item
            for item in replicas.values()
        ]
        has_quorum = not self.needs_quorum or has_read_quorum(states, self.required_epoch)
        return source if has_quorum else None

    def record_replacement(self, history: History) -> None:
        """Record that the store is now a copy of the mirror that `select_source` returned."""
        self.history = history
        self.replicas[OWN_REPLICA] = ReplicaState(
            history, self.required_epoch, is_store=True, is_verified=True
        )
        self.needs_quorum = False

    def can_continue(self) -> bool:
        """Return whether the store is the source, or may be created empty."""
        is_optional = (self.required_epoch, self.required_sequence) == (NO_EPOCH, 0)
        return is_optional or self.select_source() == OWN_REPLICA

    def _describe_replica(self, host: str) -> str:
        return self.name if host == OWN_REPLICA else f"the mirror on host {host}"

    def _is_current(self, replica: ReplicaState) -> bool:
        has_sequence = replica.history.sequence >= self.required_sequence
        return has_sequence and replica.is_complete(self.required_epoch)
