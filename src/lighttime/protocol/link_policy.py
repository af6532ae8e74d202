"""The link types that a node's policies permit for a bundle."""

import numpy as np

from lighttime.plan.constants import ALL_LINK_TYPES
from lighttime.plan.model import IntArray, Plan
from lighttime.plan.policy_table import get_endpoint_key, list_node_policies
from lighttime.protocol.bp.header import Header


class LinkPolicy:
    def __init__(self, plan: Plan, node: int) -> None:
        self._masks: dict[tuple[int, int, int, int], int] = {}  # by both endpoints
        for policy in list_node_policies(plan, node):
            key = get_endpoint_key(policy.source, policy.destination)
            self._masks[key] = self._masks.get(key, ALL_LINK_TYPES) & policy.link_mask

    def get_link_mask(self, header: Header) -> int:
        if not self._masks:
            return ALL_LINK_TYPES
        key = (header.source, header.source_service, header.destination, header.destination_service)
        return self._masks.get(key, ALL_LINK_TYPES)

    def compute_link_masks(self, headers: dict[str, IntArray]) -> IntArray:
        """Apply `get_link_mask` to the result of `RecordIndex.read_headers`."""
        masks = np.full(len(headers["source"]), ALL_LINK_TYPES, np.int64)
        if self._masks:
            names = ("source", "source_service", "destination", "destination_service")
            keys = np.column_stack([headers[name] for name in names])
            for key, mask in self._masks.items():
                masks[(keys == key).all(axis=1)] = mask
        return masks
