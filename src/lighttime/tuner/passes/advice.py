"""A scenario's candidate passes as parts of the remedies of `tune` and `report`."""

from collections.abc import Sequence

from lighttime.plan.constants import MILLISECOND
from lighttime.plan.delay_steps import compute_max_delay_drop
from lighttime.plan.model import Plan
from lighttime.plan.units import format_duration, format_rate
from lighttime.replay.outcome import Outcome
from lighttime.scenario.change_types import Change, NewContact
from lighttime.scenario.link_types import compute_channel_rate
from lighttime.scenario.model import Scenario
from lighttime.scenario.unavailable_time import get_present
from lighttime.tuner.passes.inventory import PassInventory, Track, describe_track, group_tracks
from lighttime.tuner.passes.shortlist import Shortlist


def _group_steps(plan: Plan, contacts: Sequence[NewContact]) -> list[list[NewContact]]:
    """Return one list per contact of the candidates' file: the steps of its changing delay."""
    groups: list[list[NewContact]] = []
    for contact in contacts:
        previous = groups[-1][-1] if groups else contact
        is_step = (
            plan.has_linear_delays
            and (previous[:3], previous.end, previous.rate)
            == (contact[:3], contact.start, contact.rate)
            and 0 < abs(contact.delay - previous.delay) <= compute_max_delay_drop(contact.delay)
        )
        if not is_step:
            groups.append([])
        groups[-1].append(contact)
    return groups


def _describe_delays(steps: list[NewContact]) -> str:
    """Each of several `steps` has the delay of its middle."""
    first, last = steps[0], steps[-1]
    if len(steps) == 1:
        return f"a delay of {format_duration(first.delay)}"
    half_slope = (last.delay - first.delay) / (last.start + last.end - first.start - first.end)
    delay, end_delay = (
        format_duration(max(0, round(value / MILLISECOND)) * MILLISECOND)
        for value in (
            first.delay - half_slope * (first.end - first.start),
            last.delay + half_slope * (last.end - last.start),
        )
    )
    return f"a delay of {delay} and an end delay of {end_delay}"


def list_candidate_requests(
    scenario: Scenario, plan: Plan, outcomes: list[Outcome], keeps_draws: bool
) -> list[Change]:
    """Return one part per candidate, in the order of the shortlist. None takes another's antenna.

    With `keeps_draws` the parts form a branch, in which a new link does not change the segment
    losses of the others. A branch draws its own samples, so they lack what `tune` has measured.
    """
    time = get_present(scenario)
    keeps_draws &= not scenario.scripted_changes  # no branch can precede them
    inventory = PassInventory(scenario, time)
    if not (tracks := inventory.list_candidates(group_tracks(plan, scenario.candidate_contacts))):
        return []
    ranked = Shortlist(plan, scenario.settings, plan.contacts, tracks).rank_requests(outcomes)

    def describe_contact(steps: list[NewContact]) -> str:
        contact = steps[0]
        _, start, end = describe_track(scenario, Track(tuple(steps)))
        rate = compute_channel_rate(plan, contact.link_type, contact.rate)
        return (
            f"add a contact {plan.format_hop(contact.source, contact.destination)} "
            f"({plan.link_types[contact.link_type]}) from {start} to {end}, at "
            f"{format_rate(rate)} with {_describe_delays(steps)}"
        )

    return [
        Change(
            "{} from {} to {}".format(*describe_track(scenario, track)),
            details=tuple(map(describe_contact, _group_steps(plan, track.contacts))),
            time=time if keeps_draws or scenario.branch else None,
            new_contacts=track.contacts,
        )
        for parts in inventory.allocate_antennas(ranked)
        for track in parts
    ]
