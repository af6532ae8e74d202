"""The link policies of a plan, indexed once for all its nodes."""

from typing import Final

from lighttime.plan.identity_cache import IdentityCache
from lighttime.plan.model import Endpoint, Plan, Policy

EndpointKey = tuple[int, int, int, int]


def get_endpoint_key(source: Endpoint, destination: Endpoint) -> EndpointKey:
    return source.node, source.service, destination.node, destination.service


class PolicyTable:
    def __init__(self, policies: list[Policy]) -> None:
        self.by_node: dict[int, list[Policy]] = {}
        self.by_endpoints: dict[EndpointKey, list[Policy]] = {}
        for policy in policies:
            self.by_node.setdefault(policy.node, []).append(policy)
            key = get_endpoint_key(policy.source, policy.destination)
            self.by_endpoints.setdefault(key, []).append(policy)
        self.node_pairs = {(key[0], key[2]) for key in self.by_endpoints}  # (source, destination)


_POLICY_TABLES: Final = IdentityCache(PolicyTable)


def get_policy_table(plan: Plan) -> PolicyTable:
    return _POLICY_TABLES.get_value(plan.policies)


def list_node_policies(plan: Plan, node: int) -> list[Policy]:
    """Return the policies that apply at `node`. The result is shared, and must not be modified."""
    return get_policy_table(plan).by_node.get(node, [])
