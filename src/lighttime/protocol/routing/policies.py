"""The links that the policies of all nodes forbid for a bundle."""

from typing import Final

from lighttime.plan.constants import NEVER
from lighttime.plan.identity_cache import IdentityCache
from lighttime.plan.model import Flow, IntArray, Plan
from lighttime.plan.policy_table import (
    EndpointKey,
    PolicyTable,
    get_endpoint_key,
    get_policy_table,
)
from lighttime.protocol.bp.header import Header
from lighttime.protocol.routing.search import RouteSearch


def _get_header_key(header: Header) -> EndpointKey:
    return header.source, header.source_service, header.destination, header.destination_service


def _number_endpoints(
    table: PolicyTable, link_offsets: IntArray, link_types: IntArray
) -> dict[EndpointKey, tuple[int, int]]:
    """Return a number for each pair of endpoints, and one for the set of links forbidden to it."""
    link_masks: dict[int, int] = {}  # the types of a node's outbound links
    numbers: dict[frozenset[tuple[int, int]], int] = {frozenset(): 0}
    indexes: dict[EndpointKey, tuple[int, int]] = {}
    for key, group in table.by_endpoints.items():
        forbidden: set[tuple[int, int]] = set()  # (node, mask of link types)
        for policy in group:
            node = policy.node
            if node not in link_masks:
                own_types = set(link_types[link_offsets[node] : link_offsets[node + 1]].tolist())
                link_masks[node] = sum([1 << link_type for link_type in own_types])
            if mask := link_masks[node] & ~policy.link_mask:
                forbidden.add((node, mask))
        indexes[key] = len(indexes) + 1, numbers.setdefault(frozenset(forbidden), len(numbers))
    return indexes


_ENDPOINT_NUMBERS: Final = IdentityCache(_number_endpoints)


def get_endpoint_numbers(plan: Plan) -> dict[EndpointKey, tuple[int, int]]:
    """Return `_number_endpoints` for `plan`, which its revisions and all its nodes share."""
    return _ENDPOINT_NUMBERS.get_value(get_policy_table(plan), plan.link_offsets, plan.link_type)


class PolicyRestrictions:
    """It keeps only what concerns the endpoints that it was asked about."""

    def __init__(self, plan: Plan, search: RouteSearch) -> None:
        self._plan = plan
        self._search = search
        self._has_policies = bool(plan.policies)
        self._numbers: dict[EndpointKey, tuple[int, int]] = {}
        self._restrictions: dict[EndpointKey, dict[int, int]] = {}

    def get_index(self, header: Header) -> int:
        """Return the number of the bundle's pair of endpoints, or 0 if that has no policy."""
        return self._get_numbers(_get_header_key(header))[0] if self._has_policies else 0

    def get_restriction_index(self, header: Header) -> int:
        """Return a number that is equal for bundles with equal forbidden links, or 0 for none."""
        return self._get_numbers(_get_header_key(header))[1] if self._has_policies else 0

    def get_bundle_restrictions(self, header: Header) -> dict[int, int] | None:
        """Return the search's `ready_times` that exclude the forbidden links."""
        return self._find_restrictions(_get_header_key(header)) if self._has_policies else None

    def get_flow_restrictions(self, flow: Flow) -> dict[int, int] | None:
        key = get_endpoint_key(flow.bundle_source, flow.destination)
        return self._find_restrictions(key) if self._has_policies else None

    def _get_numbers(self, key: EndpointKey) -> tuple[int, int]:
        if key not in self._numbers:
            self._numbers[key] = get_endpoint_numbers(self._plan).get(key, (0, 0))
        return self._numbers[key]

    def _find_restrictions(self, key: EndpointKey) -> dict[int, int] | None:
        if key not in self._restrictions and self._get_numbers(key)[0]:
            self._restrictions[key] = {
                self._search.get_link_key(link): NEVER
                for policy in get_policy_table(self._plan).by_endpoints[key]
                for link in self._plan.get_outbound_links(policy.node)
                if not policy.link_mask >> self._plan.link_type.item(link) & 1
            }
        return self._restrictions.get(key)
