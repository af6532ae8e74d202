"""Replacements that each disable one rule of the product, to show that the search notices."""

from copy import deepcopy

from msgspec.structs import replace

from lighttime.cluster.consensus import proposer, voter
from lighttime.cluster.consensus.proposer import Role, Survey, count_voters, survey_voters
from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.consensus.voter import Accept, Restore, apply_request, merge_states
from lighttime.cluster.placement import commit_extents, epochs, failover, mirrors, witnesses
from lighttime.cluster.placement.epochs import find_required_epoch
from lighttime.cluster.placement.layout import DirectoryIdentity
from lighttime.emulator.mirror import ownership
from lighttime.store import history, quorum, restore_guard
from lighttime.store.errors import FencedError
from lighttime.store.history import History
from lighttime.store.quorum import OWN_REPLICA, ReplicaSelection, ReplicaState
from verification.replica_model.cluster import Cluster, Disk, Machine


def return_result(result):
    """Return a procedure that sends no request."""

    def run_procedure(*_):
        yield {}
        return result

    return run_procedure


def count_as_owner(roles):
    return lambda record, answers, role: count_voters(
        record, answers, Role.OWNER if role in roles else role
    )


def count_sole_voter(record, answers, role):
    return count_voters(record, answers, Role.OWNER if len(record.list_voters()) == 1 else role)


def restore_any_incarnation(vote, request):
    if isinstance(request, Restore):
        request = Restore(request.state, vote.incarnation)
    return apply_request(vote, request)


def accept_any_ballot(vote, request):
    if isinstance(request, Accept):
        vote = replace(vote, state=replace(vote.state, promised=request.proposal.ballot))
    return apply_request(vote, request)


def survey_once(targets, known, role):
    """Like `survey_voters`, but its second round repeats the answers of the first."""
    procedure = survey_voters(targets, known, role)
    answers = yield next(procedure)
    try:
        while True:
            procedure.send(dict(answers))
    except StopIteration as end:
        return end.value


def trust_restarted_voters(survey, inventories, may_lack_start=Survey.may_lack_start):
    return may_lack_start(survey, [replace(item, is_continuous=True) for item in inventories])


get_replica_state = Machine.get_replica_state


def ignore_versions(machine: Machine, node: int, is_mirror: bool) -> ReplicaState:
    is_suspect = machine.disk.has_old_disk_marker and node not in machine.disk.exempt_nodes
    is_verified = (node, is_mirror) in machine.versions and not is_suspect
    state = get_replica_state(machine, node, is_mirror)
    return replace(state, is_suspect=is_suspect, is_verified=is_verified)


def skip_mirrors_after_restart(selection, can_skip=ReplicaSelection.can_skip_mirrors):
    copy = deepcopy(selection)
    copy.add_replica(OWN_REPLICA, replace(selection.replicas[OWN_REPLICA], is_verified=True))
    return can_skip(copy)


def ignore_epochs(candidate, owner, history, _):
    term = max(owner.term, history.term)
    return None if candidate == owner or candidate.term > term else term


def count_new_mirrors(mirrors, synced_sequences, _, find_sequence=quorum.find_mirrored_sequence):
    return find_sequence(mirrors, synced_sequences, 1 << 60)


def require_adding_frame(members, hosts, sequence, _, change_mirrors=quorum.change_mirrors):
    return change_mirrors(members, hosts, sequence, dict.fromkeys(hosts, sequence))


def fail_on_any_rejection(*_):
    raise FencedError("another incarnation has taken over its mirror")


def get_last_frame(history):
    return history.identify_frame(history.sequence if history.confirmed_sequence else 0)


def select_first_source(selection):
    items = selection.replicas.items()
    return next((host for host, replica in items if selection._is_current(replica)), None)


# By the disabled rule: an object, its attribute and the replacement.
DEFECTS = {
    "majority": (EpochRecord, "has_majority", lambda self, names: bool(names)),
    "directory identity": (DirectoryIdentity, "get_voter_name", lambda _: "run directory"),
    "restarted voter, daemon": (proposer, "count_voters", count_as_owner({Role.DAEMON})),
    "restarted voter, launcher": (proposer, "count_voters", count_as_owner({Role.LAUNCHER})),
    "sole voter": (proposer, "count_voters", count_sole_voter),
    "added voters": (Survey, "can_add_voters", lambda _, names: bool(names)),
    "second read": (proposer, "survey_voters", survey_once),
    "restore": (proposer, "restore_voters", return_result(None)),
    "incarnation": (voter, "apply_request", restore_any_incarnation),
    "promise": (voter, "apply_request", accept_any_ballot),
    "earlier proposal": (
        *(proposer, "merge_states"),
        lambda states: replace(merge_states(states), accepted=None),
    ),
    "pending epoch": (Survey, "has_pending_epoch", lambda _: False),
    "confirmation": (Survey, "has_majority", lambda _: True),
    "agreed start": (proposer, "agree_on_start", return_result(True)),
    "required epoch": (epochs, "find_required_epoch", lambda layout, *_: layout.required_epoch),
    "deployed epoch": (
        epochs,
        "find_required_epoch",
        lambda *items: find_required_epoch(*items[:3]),
    ),
    "listed vote": (Survey, "has_reached_hosts", lambda *_: True),
    "omitted commits": (commit_extents, "describe_outdated_store", lambda *_: ""),
    "continuous voters": (Survey, "may_lack_start", trust_restarted_voters),
    "disk check": (commit_extents, "has_old_disk", lambda *_: False),
    "old-disk marker": (Machine, "mark_disk", lambda _: None),
    "synced version": (Machine, "get_replica_state", ignore_versions),
    "retained version": (restore_guard, "is_behind", lambda *_: False),
    "read quorum of an epoch": (commit_extents, "has_read_quorum", lambda *_: True),
    "read quorum of a node": (quorum, "has_read_quorum", lambda *_: True),
    "acknowledged sequence": (restore_guard, "select_acknowledged_sequence", lambda *_: 0),
    "verified store": (ReplicaSelection, "can_skip_mirrors", skip_mirrors_after_restart),
    "other members": (ReplicaSelection, "_may_have_other_members", lambda *_: False),
    "mirrored commit": (quorum, "find_mirrored_sequence", lambda *_: 1 << 60),
    "retained mirror": (quorum, "find_mirrored_sequence", count_new_mirrors),
    "lagging new mirror": (quorum, "change_mirrors", require_adding_frame),
    "unplanned mirror": (mirrors, "list_unplanned_mirror_hosts", lambda *_: []),
    "omitted spare": (mirrors, "can_lose_read_quorum", lambda *_: False),
    "recorded term": (Disk, "record_term", lambda *_: None),
    "rejected term": (quorum, "check_rejected_term", fail_on_any_rejection),
    "late change of members": (quorum, "can_send_early", lambda _: True),
    "store's sync": (quorum, "confirm_synced_frame", lambda history, *_: history),
    "lost commit": (commit_extents, "describe_lost_commit", lambda *_: ""),
    "announced epoch": (failover, "list_uninformed_hosts", lambda *_: []),
    "directory stamp": (Cluster, "replace_identity", lambda *_: None),
    "moved host": (Survey, "check_moved_hosts", lambda *_: None),
    "running original": (Cluster, "has_running_original", lambda *_: False),
    "unstarted epoch": (History, "get_servable_frame", get_last_frame),
    "current replica": (ReplicaState, "is_complete", lambda self, _: self.history.sequence > 0),
    "newest replica": (ReplicaSelection, "select_source", select_first_source),
    "replacement": (History, "has_frame_of", lambda *_: True),
    "mirror's owner": (ownership, "find_blocking_term", lambda *_: None),
    "fencing": (ownership, "find_blocking_term", ignore_epochs),
    "installed epoch": (ownership, "check_epoch", lambda *_: None),
    "witness hosts": (witnesses, "list_witness_hosts", lambda layout: [[]] * len(layout.hosts)),
    "former witnesses": (
        *(witnesses, "list_consulted_hosts"),
        lambda layout, host, _: witnesses.list_witness_hosts(layout)[host][:1],
    ),
    "detected rollback": (history, "find_missing_frame", lambda *_: None),
    "witnessed frame": (history, "check_witnessed_frame", lambda *_: None),
    "frame's writer": (History, "has_frame", lambda self, frame: frame.sequence <= self.sequence),
}
