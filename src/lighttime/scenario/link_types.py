"""Conversion between the channel rates of a scenario's files and the rates available to LTP."""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from lighttime.plan.model import FloatArray, IntArray, LinkType, Plan
from lighttime.scenario.contact_list import ContactList
from lighttime.scenario.schema import MAX_RATE

LinkTypes = Mapping[str, LinkType]


def _list_values(names: list[str], link_types: LinkTypes, field: str) -> FloatArray:
    return np.array([getattr(link_types.get(name, LinkType()), field) for name in names], float)


def _scale_rates(rates: IntArray | int, factors: FloatArray) -> IntArray:
    return np.asarray(np.rint(rates * factors).clip(1, MAX_RATE), np.int64)


def apply_link_types(contacts: ContactList, link_types: LinkTypes) -> ContactList:
    """Return `contacts` with rates available to LTP, and with their types' loss in place of 0."""
    if not link_types:
        return contacts
    efficiencies, losses = (
        _list_values(contacts.link_types, link_types, field)[contacts.link_type]
        for field in ("efficiency", "loss")
    )
    loss = np.where(contacts.loss > 0, contacts.loss, losses)
    return replace(contacts, rate=_scale_rates(contacts.rate, efficiencies), loss=loss)


def restore_channel_rates(contacts: ContactList, link_types: LinkTypes) -> ContactList:
    """Return `contacts` with the rates that `apply_link_types` converts to theirs."""
    if not link_types:
        return contacts
    efficiencies = _list_values(contacts.link_types, link_types, "efficiency")
    return replace(contacts, rate=_scale_rates(contacts.rate, 1 / efficiencies[contacts.link_type]))


def compute_ltp_rate(plan: Plan, link_type: int, channel_rate: int) -> int:
    efficiencies = _list_values(plan.link_types, plan.type_properties, "efficiency")
    return int(_scale_rates(channel_rate, efficiencies[link_type]))


def compute_channel_rate(plan: Plan, link_type: int, ltp_rate: int) -> int:
    efficiencies = _list_values(plan.link_types, plan.type_properties, "efficiency")
    return int(_scale_rates(ltp_rate, 1 / efficiencies[link_type]))
