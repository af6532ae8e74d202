"""The links that the policies of all nodes forbid for a bundle."""

from lighttime.plan.constants import NEVER
from lighttime.plan.model import Endpoint, Flow, Plan, Policy
from lighttime.protocol.bp.header import Header
from lighttime.protocol.routing.search import RouteSearch


def get_endpoint_key(source: Endpoint, destination: Endpoint) -> tuple[int, int, int, int]:
    return source.node, source.service, destination.node, destination.service


def _get_header_key(header: Header) -> tuple[int, int, int, int]:
    return header.source, header.source_service, header.destination, header.destination_service


def _number_restrictions(
    plan: Plan, policies: dict[tuple[int, int, int, int], list[Policy]]
) -> dict[tuple[int, int, int, int], int]:
    """Return an index for each key of `policies`, by the set of links that they forbid."""
    link_masks: dict[int, int] = {}  # the types of a node's outbound links
    numbers: dict[frozenset[tuple[int, int]], int] = {frozenset(): 0}
    indexes: dict[tuple[int, int, int, int], int] = {}
    for key, group in policies.items():
        forbidden: set[tuple[int, int]] = set()  # (node, mask of link types)
        for policy in group:
            if policy.node not in link_masks:
                link_masks[policy.node] = 0
                for link in plan.get_outbound_links(policy.node):
                    link_masks[policy.node] |= 1 << plan.link_type.item(link)
            if mask := link_masks[policy.node] & ~policy.link_mask:
                forbidden.add((policy.node, mask))
        indexes[key] = numbers.setdefault(frozenset(forbidden), len(numbers))
    return indexes


class PolicyRestrictions:
    def __init__(self, plan: Plan, search: RouteSearch) -> None:
        self._plan = plan
        self._search = search
        self._policies: dict[tuple[int, int, int, int], list[Policy]] = {}  # by both endpoints
        self._restrictions: dict[tuple[int, int, int, int], dict[int, int]] = {}
        for policy in plan.policies:
            key = get_endpoint_key(policy.source, policy.destination)
            self._policies.setdefault(key, []).append(policy)
        self._indexes = {key: index for index, key in enumerate(self._policies, 1)}
        self._restriction_indexes = _number_restrictions(plan, self._policies)

    def get_index(self, header: Header) -> int:
        """Return the number of the bundle's pair of endpoints, or 0 if that has no policy."""
        return self._indexes.get(_get_header_key(header), 0) if self._indexes else 0

    def get_restriction_index(self, header: Header) -> int:
        """Return a number that is equal for bundles with equal forbidden links, or 0 for none."""
        return self._restriction_indexes.get(_get_header_key(header), 0) if self._indexes else 0

    def get_bundle_restrictions(self, header: Header) -> dict[int, int] | None:
        """Return the search's `ready_times` that exclude the forbidden links."""
        return self._find_restrictions(_get_header_key(header)) if self._indexes else None

    def get_flow_restrictions(self, flow: Flow) -> dict[int, int] | None:
        return self._find_restrictions(get_endpoint_key(flow.bundle_source, flow.destination))

    def _find_restrictions(self, key: tuple[int, int, int, int]) -> dict[int, int] | None:
        if key in self._policies and key not in self._restrictions:
            self._restrictions[key] = {
                self._search.get_link_key(link): NEVER
                for policy in self._policies[key]
                for link in self._plan.get_outbound_links(policy.node)
                if not policy.link_mask >> self._plan.link_type.item(link) & 1
            }
        return self._restrictions.get(key)
