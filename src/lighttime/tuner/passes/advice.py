"""A scenario's candidate passes as parts of the remedies of `tune` and `report`."""

from lighttime.plan.model import Plan
from lighttime.plan.units import format_duration, format_rate
from lighttime.replay.outcome import Outcome
from lighttime.scenario.change_types import Change, NewContact
from lighttime.scenario.link_types import compute_channel_rate
from lighttime.scenario.model import Scenario
from lighttime.tuner.passes.inventory import PassInventory, Track, describe_track, group_tracks
from lighttime.tuner.passes.shortlist import Shortlist


def list_candidate_requests(
    scenario: Scenario, plan: Plan, outcomes: list[Outcome], keeps_draws: bool
) -> list[Change]:
    """Return one part per candidate, in the order of the shortlist. None takes another's antenna.

    With `keeps_draws` the parts form a branch, in which a new link does not change the segment
    losses of the others. A branch draws its own samples, so they lack what `tune` has measured.
    """
    time = scenario.branch.time if scenario.branch else 0
    inventory = PassInventory(scenario, time)
    if not (tracks := inventory.list_candidates(group_tracks(plan, scenario.candidate_contacts))):
        return []
    ranked = Shortlist(plan, scenario.settings, plan.contacts, tracks).rank_requests(outcomes)

    def describe_contact(contact: NewContact) -> str:
        _, start, end = describe_track(scenario, Track((contact,)))
        rate = compute_channel_rate(plan, contact.link_type, contact.rate)
        return (
            f"add a contact {plan.format_hop(contact.source, contact.destination)} "
            f"({plan.link_types[contact.link_type]}) from {start} to {end}, at "
            f"{format_rate(rate)} with a delay of {format_duration(contact.delay)}"
        )

    return [
        Change(
            "{} from {} to {}".format(*describe_track(scenario, track)),
            details=tuple(map(describe_contact, track.contacts)),
            time=time if keeps_draws or scenario.branch else None,
            new_contacts=track.contacts,
        )
        for track in inventory.allocate_antennas(ranked)
        if track.contacts
    ]
