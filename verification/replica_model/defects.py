"""Replacements that each disable one rule of the product, to show that the search notices."""

from msgspec.structs import replace

from lighttime.cluster.consensus import proposer, voter
from lighttime.cluster.consensus.proposer import Role, Survey, count_voters, survey_voters
from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.consensus.voter import Accept, Restore, apply_request, merge_states
from lighttime.cluster.placement import commit_extents, epochs, witnesses
from lighttime.cluster.placement.epochs import find_required_epoch
from lighttime.cluster.placement.layout import DirectoryIdentity
from lighttime.emulator.mirror import ownership
from lighttime.store import history
from lighttime.store.history import History, ReplicaSelection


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
    "old disk": (commit_extents, "_has_old_disk", lambda *_: False),
    "disk check": (commit_extents, "list_shared_nodes", lambda *_: {}),
    "catch-up targets": (commit_extents, "compute_catch_up_targets", lambda *_: {}),
    "old-disk marker": (commit_extents, "needs_old_disk_marker", lambda *_: False),
    "current replica": (ReplicaSelection, "_check_currency", lambda _, h, __: h.sequence > 0),
    "newest replica": (History, "is_newer_than", lambda *_: False),
    "replacement": (history, "check_replacement", lambda *_: None),
    "mirror's owner": (ownership, "find_blocking_term", lambda *_: None),
    "fencing": (ownership, "check_epoch", lambda *_: None),
    "witness hosts": (witnesses, "list_witness_hosts", lambda layout: [[]] * len(layout.hosts)),
    "former witnesses": (
        *(witnesses, "list_consulted_hosts"),
        lambda layout, host, _: witnesses.list_witness_hosts(layout)[host][:1],
    ),
    "detected rollback": (history, "find_missing_frame", lambda *_: None),
    "witnessed frame": (history, "check_witnessed_frame", lambda *_: None),
    "frame's writer": (History, "has_frame", lambda self, frame: frame.sequence <= self.sequence),
}
