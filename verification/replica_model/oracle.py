"""Judges what the model's clients see. It uses no decision of the product.

A *fact* is a confirmed operation or a chosen epoch record. Its *witnesses* are the disks on which
the product has recorded it, other than in an incomplete replica, and for an operation the client
that keeps its receipts. A disk ceases to be one when a fault removes the fact, or when the operator
declares the disk lost:

- for an operation, by resuming the run without that host, which must not answer at that time;
- for a record, by a `resume` that the disk does not answer. Only the run directory that began the
  epoch may declare a host lost in that way, and any `resume` a run directory.

A restored host also witnesses all operations that it has lost once its store or a sole mirror
catches up with frames that were confirmed before the restore. If its processes have kept running,
it witnesses what each opened replica had synced. Neither holds if another disk is rolled back too,
except for what an opened replica had acknowledged since its host's previous reboot.

A fact may be contradicted only if an old copy has replaced a disk that had it, and no witness is
left among those whom the contradicting hosts know. That is the stated limit. Empty disks, lost run
directories, crashes and partitions alone excuse nothing.

The schedule continues beyond such a rollback. No disk that shows an operation to be confirmed may
then be overwritten, or be within reach of an audit that passes, even if it was declared lost.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.consensus.voter import Ballot, Proposal
from lighttime.cluster.placement.layout import DirectoryIdentity, Layout
from verification.replica_model.cluster import (
    NODE_NAMES,
    Cluster,
    Disk,
    Machine,
    Operation,
    Replica,
    RunDirectory,
    Voter,
    WitnessedFrame,
)

RecordKey = tuple[str, bool]
Fact = Operation | RecordKey


class ViolationError(AssertionError):
    """The message starts with the kind of violation, as in "loss: ..."."""


class LimitReachedError(Exception):
    """A rollback has taken effect while no witness could prevent it."""


def get_key(record: EpochRecord) -> RecordKey:
    return record.layout.epoch_id, record.has_started


def describe_epoch(layout: Layout) -> str:
    return f"epoch {layout.epoch} (#{layout.epoch_id})"


class Oracle:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.chain: list[EpochRecord] = []  # the chosen records, in order
        self.confirmed: dict[Operation, EpochRecord] = {}
        self.is_forced = False
        self.rollback = ""  # the first contradiction within the limit; `chain` ends there
        self._guarantors: dict[Operation, set[Voter]] = defaultdict(set)  # it needed their disks
        self.faulty_voters: set[Voter] = set()  # a fault has changed the disk of each
        self._acceptors: dict[tuple[RecordKey, Ballot], set[str]] = defaultdict(set)
        self._witnesses: dict[Fact, set[Voter]] = defaultdict(set)
        self._recipients: dict[Fact, set[Voter]] = defaultdict(set)  # former witnesses too
        self._rolled_back: set[Fact] = set()
        self._forgotten: set[Fact] = set()  # rolled back and unwitnessed when a record was chosen
        self._replaced_names: dict[Voter, str] = {}  # the hosts file has a copy under that name
        self._resume_voters: dict[DirectoryIdentity, set[Voter]] = {}  # of its last `resume`
        self._old_disks: set[Voter] = set()  # an old copy has replaced each of them at some time
        self._duplicates: set[Voter] = set()  # two disks that vote under one name
        self._hidden_duplicates: set[Voter] = set()  # the copy has voted while they were cut off
        self._declared_lost: dict[Fact, dict[RunDirectory, set[Voter]]] = defaultdict(dict)
        self._machines: dict[str, set[Voter]] = {}  # by epoch ID
        self._restored_voters: dict[Fact, set[Voter]] = defaultdict(set)  # that have lost it
        self._detectors: dict[Fact, set[Voter]] = defaultdict(set)  # that have caught up in part
        self._acknowledgers: dict[Fact, set[Voter]] = defaultdict(set)  # that have lost it
        self._retained_operations: dict[tuple[Machine, int, object], frozenset[Operation]] = {}
        self._versioned_operations: dict[tuple[Machine, int, bool], frozenset[Operation]] = {}
        self._outdated_replicas: dict[Voter, list[Replica]] = {}  # that show the host's restore

    def _list_facts(self, voter: Voter) -> set[Fact]:
        facts: set[Fact] = set(voter.disk.list_operations())
        if vote := voter.get_vote():
            keys = list(map(get_key, self.chain))
            key = get_key(vote.state.record)
            facts.update(keys[: keys.index(key) + 1] if key in keys else [key])
            if vote.state.accepted:
                facts.add(get_key(vote.state.accepted.record))
        return facts

    def record_operations(self, machine: Machine, operations: Iterable[Operation]) -> None:
        for operation in operations:
            self._witnesses[operation].add(machine)
            self._recipients[operation].add(machine)
            if machine in self._replaced_names:
                self._rolled_back.add(operation)
                self._restored_voters[operation].add(machine)

    def record_vote(self, voter: Voter) -> None:
        for fact in self._list_facts(voter):
            if not isinstance(fact, Operation):
                self._witnesses[fact].add(voter)
                self._recipients[fact].add(voter)
                if voter in self._hidden_duplicates:
                    self._rolled_back.add(fact)

    def record_disk_fault(self, voter: Voter, *, is_old_copy: bool) -> None:
        """Call this after a fault has changed the disk of `voter`."""
        self.faulty_voters.add(voter)
        for guarantors in self._guarantors.values():
            guarantors.discard(voter)
        if self._replaced_names.get(voter) != voter.get_name():
            self._replaced_names.pop(voter, None)
        if is_old_copy:
            self._old_disks.add(voter)
        self._outdated_replicas.pop(voter, None)
        self._remove_facts(voter, self._list_facts(voter), is_old_copy)

    def record_restore(self, machine: Machine) -> None:
        """`machine` has restarted from an old image. Call this after `record_disk_fault`."""
        epoch = self.chain[-1].layout.epoch
        others = [item for m in self._cluster.machines for item in m.disk.list_replicas(epoch)]
        self._outdated_replicas[machine] = [
            replica
            for node, replica in machine.disk.list_replicas(epoch)
            for other_node, other in others
            if node == other_node and other.history.confirmed_sequence > replica.history.sequence
            if replica is machine.disk.stores.get(node) or replica.is_sole_mirror()
        ]

    def record_catch_up(self, machine: Machine, old: Replica, new: Replica) -> None:
        is_outdated = old in self._outdated_replicas.get(machine, ())
        if is_outdated and new.history.confirmed_sequence > old.history.sequence:
            del self._outdated_replicas[machine]
            for operation in self.confirmed:
                if self._restored_voters[operation] == {machine}:
                    self._detectors[operation].add(machine)

    def has_lost_operations(self, machine: Machine) -> bool:
        """Return whether an old copy has replaced a disk of `machine` that had an operation."""
        items = self._restored_voters.items()
        return any(isinstance(fact, Operation) and machine in voters for fact, voters in items)

    def record_version(self, machine: Machine, node: int, is_mirror: bool) -> None:
        """`machine` keeps the version of a replica in shared memory."""
        replica = machine.disk.get_replicas(is_mirror)[node]
        machine.versions[node, is_mirror] = replica.history.get_version()[1:]
        if replica.history.confirmed_sequence:
            machine.retained_versions[node, is_mirror] = replica.history.get_version()
            self._retained_operations[machine, node, replica.history.get_version()] = (
                replica.operations
            )
        self._versioned_operations[machine, node, is_mirror] = replica.operations

    def record_acknowledgement(self, machine: Machine, node: int, is_mirror: bool) -> None:
        """`machine` keeps in shared memory that clients may rely on all frames of a replica."""
        replica = machine.disk.get_replicas(is_mirror)[node]
        if replica.history.confirmed_sequence:
            machine.acknowledged_sequences[node, is_mirror] = replica.history.sequence

    def record_opening(self, machine: Machine, node: int, is_mirror: bool) -> None:
        replica = machine.disk.get_replicas(is_mirror).get(node)
        operations: frozenset[Operation] = frozenset()
        if (node, is_mirror) in machine.versions:
            operations = self._versioned_operations[machine, node, is_mirror]
        elif version := machine.retained_versions.get((node, is_mirror)):
            operations = self._retained_operations[machine, node, version]
        for operation in operations - replica.operations if replica else ():
            self._detectors[operation].add(machine)
            if operation.sequence <= machine.acknowledged_sequences.get((node, is_mirror), 0):
                self._acknowledgers[operation].add(machine)

    def record_first_installation(self, machine: Machine, directory: RunDirectory) -> None:
        """An empty disk has received its assignment from the launcher of `directory`.

        If the host knew that epoch before, this equals an old copy. It is unwitnessed only if
        the directory does not know that it has deployed the epoch, and all hosts answer.
        """
        layout = machine.disk.layout
        is_complete = len(self._cluster.poll_hosts(directory, layout)) == len(layout.hosts)
        # `is_deployed` of a restored directory may refer to an earlier epoch.
        has_lost_epoch = directory in self._old_disks and directory.disk.layout != layout
        is_known = directory.is_deployed and not has_lost_epoch
        if machine in self._recipients[layout.epoch_id, False]:
            self.record_disk_fault(machine, is_old_copy=is_complete and not is_known)

    def record_copy_vote(self, copy: Machine, original: Machine, proposer: Voter) -> None:
        """`copy` has regained its vote, while `original` has the recorded address of its host."""
        if not any(self._cluster.can_reach(voter, original) for voter in (copy, proposer)):
            self._hidden_duplicates |= {original, copy}

    def record_substitution(self, original: Voter, copy: Voter) -> None:
        """The operator takes `copy` for `original`, which equals a restore of the latter."""
        self._remove_facts(original, self._list_facts(copy), is_old_copy=True)
        self.record_operations(copy, copy.disk.list_operations())
        if copy.disk.layout:
            self.record_vote(copy)
        self._replaced_names.pop(copy, None)
        self._replaced_names[original] = original.get_name()  # the copy lacks its later commits too
        self._duplicates |= {original, copy}

    def _remove_facts(self, voter: Voter, kept_facts: set[Fact], is_old_copy: bool) -> None:
        for fact, recipients in self._recipients.items():
            if voter in recipients and fact not in kept_facts:
                self._witnesses[fact].discard(voter)
                self._detectors[fact].discard(voter)
                self._acknowledgers[fact].discard(voter)
                if is_old_copy:
                    self._rolled_back.add(fact)
                    self._restored_voters[fact].add(voter)

    def record_resume(self, launcher: RunDirectory, layout: Layout, answering: set[Voter]) -> None:
        """A `resume` in `launcher` has found a majority for `layout` among `answering`."""
        directories = (v for v in answering if isinstance(v, RunDirectory))
        directory = next((d for d in directories if d.identity == layout.directory), None)
        is_owner = directory is not None
        self._resume_voters[launcher.identity] = answering
        for fact, witnesses in self._witnesses.items():
            if not isinstance(fact, Operation):
                lost = self._declared_lost[fact].setdefault(launcher, set())
                lost |= {v for v in witnesses if is_owner or isinstance(v, RunDirectory)}
                lost -= answering
        # The directory knows that every host had this assignment, so it sees that one lost it.
        disks = [v.disk for v in answering if isinstance(v, Machine)]
        names = {host.name for host in layout.hosts}
        if (
            is_owner
            and (directory.disk.layout, directory.is_deployed) == (layout, True)
            and any(disk.get_name() in names and disk.layout.epoch < layout.epoch for disk in disks)
            and not any(d.layout == layout and d.host in layout.list_replica_hosts() for d in disks)
        ):
            self._witnesses[layout.epoch_id, True].add(directory)

    def record_acceptance(self, voter: Voter, base: EpochRecord, proposal: Proposal) -> None:
        """A proposal is chosen once more than half of the voters of `base` have accepted it."""
        names = self._acceptors[get_key(base), proposal.ballot]
        names.add(voter.get_name())
        voter_names = {host.name for host in base.layout.hosts}
        if len(voter_names) % 2 == 0:
            voter_names.add(base.layout.directory.get_voter_name())
        if 2 * len(names & voter_names) > len(voter_names):
            self.record_choice(base, proposal.record)

    def record_choice(self, base: EpochRecord | None, record: EpochRecord) -> None:
        """`record` succeeds `base`, which is None for a run's first record."""
        self.is_forced |= record.layout.is_forced
        if get_key(record) in map(get_key, self.chain) or record.layout.is_forced or self.rollback:
            return
        if base is not None:
            with self._record_rollback():
                self._check_successor(get_key(base), record)
        if self.rollback:
            return
        self.chain.append(record)
        self._forgotten.update(
            fact
            for fact in self._rolled_back
            if not self._witnesses[fact].difference(*self._declared_lost[fact].values())
        )
        self._cluster.log_event(
            f"{describe_epoch(record.layout)} is chosen to start"
            if record.has_started
            else f"{describe_epoch(record.layout)} is chosen, with nodes on "
            f"{','.join(map(record.layout.get_host_name, record.layout.node_hosts))}"
        )
        machines = self._find_machines(record.layout)
        for fact, witnesses in self._witnesses.items():
            if isinstance(fact, Operation):
                witnesses &= machines

    @contextmanager
    def _record_rollback(self) -> Iterator[None]:
        try:
            yield
        except LimitReachedError as error:
            self.rollback = str(error)
            self._cluster.log_event(f"within the limit, {error}")

    def _check_successor(self, base_key: RecordKey, record: EpochRecord) -> None:
        keys = list(map(get_key, self.chain))
        if base_key not in keys:
            raise ViolationError(f"fork: the epoch #{base_key[0]} was never chosen")
        index, start_key = keys.index(base_key), (base_key[0], True)
        if start_key in keys and record.layout.required_epoch == self.chain[index].layout.epoch:
            index = keys.index(start_key)  # a launcher that has missed the start may assume it
        if index < len(keys) - 1:
            text = f"fork: {describe_epoch(record.layout)} is a second successor"
            if get_key(record) in self._forgotten:  # its proposer counted a lost acceptance
                raise LimitReachedError(text)
            if self._find_machines(self.chain[index].layout) & self._hidden_duplicates:
                raise LimitReachedError(text)  # the two majorities may share only a name
            self._report_outdated_record(index, record.layout, text)

    def _find_machines(self, layout: Layout) -> set[Voter]:
        """Return the machines that had the addresses of `layout` when it was chosen."""
        machines = {self._cluster.machines[host.port] for host in layout.hosts}
        return self._machines.setdefault(layout.epoch_id, machines)

    def _report_outdated_record(self, index: int, layout: Layout, text: str) -> None:
        """The hosts of `layout` act as if `chain[index]` had no successor."""
        base = self.chain[index].layout
        known = self._find_machines(base) | self._find_machines(layout)
        is_resumed = layout.epoch_id != base.epoch_id and not layout.base_epoch_id
        identities = {layout.directory} if is_resumed else set()
        # An old disk needs that vote or its `resume`, but a copy's original runs on without them.
        # From three hosts on, restarted daemons that all answer each other ask only a local one.
        is_local = self._cluster.configuration.is_directory_local
        needs_directory = len(base.hosts) <= 2 or (is_local and len(base.hosts) % 2 == 0)
        if needs_directory and not self._find_machines(base) & self._duplicates:
            identities.add(base.directory)
        known.update(d for d in self._cluster.directories.values() if d.identity in identities)
        if len(base.hosts) == 1 and layout.directory != base.directory:
            # That directory has no vote, so a `resume` that it did not answer never asks it again.
            answering = self._resume_voters[layout.directory]
            known = {v for v in known if isinstance(v, Machine) or v in answering}
        fact = get_key(self.chain[index + 1])
        known = known.difference(self._duplicates, *self._declared_lost[fact].values())
        self._report_contradiction(fact, known, text)

    def _report_contradiction(self, fact: Fact, known: set[Voter], text: str) -> None:
        if fact not in self._rolled_back:
            raise ViolationError(f"{text}, although no old disk lacks it")
        detectors = self._detectors[fact] if len(self._restored_voters[fact]) == 1 else set()
        detectors = detectors | self._acknowledgers[fact]
        if witnesses := (self._witnesses[fact] | detectors) & known - self._replaced_names.keys():
            labels = ", ".join(sorted(witness.label for witness in witnesses))
            raise ViolationError(f"{text}, although it is witnessed by {labels}")
        raise LimitReachedError(text)

    def check_omission(self, omitted: dict[str, Disk], listed: list[Machine]) -> None:
        """An unforced epoch is planned on `listed`, without the `omitted` voters that answer."""
        replicas = (r for m in listed for r in (*m.disk.stores.values(), *m.disk.mirrors.values()))
        kept = {operation for replica in replicas for operation in replica.operations}
        for label, disk in [] if self.rollback else sorted(omitted.items()):
            lost = self.confirmed.keys() & disk.list_operations() - kept
            if lost := lost - (self._rolled_back & disk.list_unsent_operations()):
                raise ViolationError(
                    f"omission: only {label} has witnessed operation {min(lost).number}"
                )

    def has_old_disk(self) -> bool:
        return bool(self._old_disks)

    def has_disk_fault(self) -> bool:
        return any(isinstance(voter, Machine) for voter in self.faulty_voters)

    def check_failure(self, machine: Machine, error: object) -> None:
        """Only a disk fault or `resume --force` may make a node of the last epoch fail the run."""
        is_last = self.chain[-1].has_epoch_of(machine.disk.layout)
        if is_last and not (self.has_disk_fault() or self.is_forced or self.rollback):
            raise ViolationError(f"failure: all disks are intact, but {error}")

    def check_replacement(self, machine: Machine, old: Replica, new: Replica) -> None:
        """Beyond the limit too, no replica loses a frame that it knows to be confirmed."""
        if machine.disk.layout.is_forced:
            return
        for operation in sorted(self.confirmed.keys() & old.operations - new.operations):
            text = f"loss: operation {operation.number} is overwritten on {machine.label}"
            is_confirmed = operation.sequence <= old.history.confirmed_sequence
            if is_confirmed or machine in self._guarantors[operation]:
                raise ViolationError(text)
            if not self.rollback:
                with self._record_rollback():
                    self._report_contradiction(operation, {machine}, text)

    def has_evidence(self, machine: Machine, operation: Operation) -> bool:
        """Return whether the unforced disk of `machine` can tell that `operation` was confirmed."""
        disk, node = machine.disk, operation.node
        if disk.layout is None or disk.layout.is_forced:
            return False
        return operation in disk.witnesses.get((node, 0), WitnessedFrame()).operations or any(
            operation in replica.operations
            and (
                operation.sequence <= replica.history.confirmed_sequence
                or machine in self._guarantors[operation]
            )
            for replica in (disk.stores.get(node, Replica()), disk.mirrors.get(node, Replica()))
        )

    def confirm_operation(
        self,
        machine: Machine,
        operation: Operation,
        missing: set[Operation],
        receipts: frozenset[Operation],
        mirrors: Iterable[Machine],
    ) -> None:
        """`machine` answers a client that has `receipts`, after the acknowledgements of `mirrors`.

        Its store lacks `missing`, which were confirmed before the client asked.
        """
        if machine.disk.layout.is_forced:  # its audit fails
            return
        self._guarantors[operation] = {machine, *mirrors}
        if known := missing & receipts:
            raise ViolationError(f"loss: a client has the receipt of operation {min(known).number}")
        if not self.rollback:
            with self._record_rollback():
                self._check_operation(machine, operation, missing)
        self.confirmed.setdefault(operation, self.chain[-1])

    def _check_operation(
        self, machine: Machine, operation: Operation, missing: set[Operation]
    ) -> None:
        layout = machine.disk.layout
        server = f"node {NODE_NAMES[operation.node]} on {machine.label} in {describe_epoch(layout)}"
        self._cluster.log_event(f"{server} serves")
        keys = list(map(get_key, self.chain))
        if (layout.epoch_id, True) not in keys:
            raise ViolationError(f"start: {server} serves before a majority has agreed to start")
        index = keys.index((layout.epoch_id, True))
        delivered = {item.bundle: item for item in self.confirmed if item.is_delivery()}
        contradicted = [
            (item, f"loss: {server} lacks bundle {item.bundle}")
            for item in sorted(missing)
            if item.bundle not in delivered
        ]
        if earlier := delivered.get(operation.bundle):
            contradicted.insert(0, (earlier, f"repeat: {server} delivers {earlier.bundle} again"))
        contradicted += [
            (item, f"rollback: {server} lacks operation {item.number}") for item in sorted(missing)
        ]
        incarnations = machine.disk.stores[operation.node].history.incarnations
        store_epochs = {incarnation.epoch for incarnation in incarnations}
        limit = None
        for item, text in contradicted:
            try:
                if keys.index(get_key(self.confirmed[item])) > index:
                    self._report_outdated_record(index, layout, text)
                if self.confirmed[item].layout.epoch not in store_epochs:
                    raise ViolationError(f"{text}, although the record shows that epoch's start")
                self._report_contradiction(item, self._find_machines(layout), text)
            except LimitReachedError as error:
                limit = limit or error
        if limit:
            raise limit
        has_other_host = len(layout.hosts) > 1
        if has_other_host and not self._recipients[operation] - {machine}:
            raise ViolationError(f"witness: {server} confirms what no other host has recorded")
        self.confirmed[operation] = self.chain[index]
