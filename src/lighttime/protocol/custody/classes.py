"""Traffic classes: the units into which a store is divided, and for which credit is advertised.

A class is a destination, a priority and a lifetime within a factor of two. Among the classes of one
destination, a greater number is more urgent.
"""

from typing import Final

from lighttime.plan.constants import EXPEDITED

# A node accounts for its own submissions and for its deliveries apart from transit.
SOURCE_CLASS: Final = -1
LOCAL_CLASS: Final = -2
UNKNOWN_CLASS: Final = -3  # any class in transit that has no bundle, floor or share at the node


def get_traffic_class(destination: int, priority: int, lifetime: int, plan_end: int) -> int:
    return destination << 8 | priority << 6 | 63 - min(lifetime, plan_end).bit_length()


def get_class_destination(traffic_class: int) -> int:
    return traffic_class >> 8


def is_expedited_class(traffic_class: int) -> bool:
    return traffic_class >= 0 and traffic_class >> 6 & 3 == EXPEDITED


def get_storage_class(traffic_class: int, node: int) -> int:
    """Return the class under which `node` stores a neighbor's bundles of `traffic_class`."""
    return LOCAL_CLASS if get_class_destination(traffic_class) == node else traffic_class
