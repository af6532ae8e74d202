"""`control/voter.json`: the durable state of a voter, in a host's or the launcher's directory."""

from collections.abc import Callable
from pathlib import Path
from typing import Final

from lighttime.cluster.consensus.voter import (
    Vote,
    VoterRequest,
    VoterState,
    apply_request,
    merge_states,
)
from lighttime.cluster.durable_files import read_record, write_record
from lighttime.plan.errors import InputError

VOTER_FILE_NAME: Final = "voter.json"


def read_voter_state(control_directory: Path, implied: VoterState) -> VoterState:
    """Return the stored state, or `implied` if that is newer. A damaged file equals an old one."""
    try:
        stored = read_record(control_directory / VOTER_FILE_NAME, VoterState)
    except InputError:
        stored = None
    return merge_states([stored, implied]) if stored else implied


def apply_durably(
    control_directory: Path,
    vote: Vote,
    request: VoterRequest,
    write_state: Callable[[Path, VoterState], None] = write_record,
) -> Vote:
    """Apply `request`, and sync any change before the caller answers.

    A full disk raises OSError at once, because the other voters may be a majority.
    """
    answer = apply_request(vote, request)
    if answer.state != vote.state:
        write_state(control_directory / VOTER_FILE_NAME, answer.state)
    return answer
