"""Traffic classes: the units into which a store is divided, and for which credit is advertised.

A class is a destination, a priority and a lifetime within a factor of two. Among the classes of one
destination, a greater number is more urgent.
"""

from typing import Final

from lighttime.plan.constants import EXPEDITED

# A node accounts for its own submissions and for its deliveries apart from transit.
SOURCE_CLASS: Final = -1
LOCAL_CLASS: Final = -2
URGENCY_COUNT: Final = 64


def get_traffic_class(destination: int, priority: int, lifetime: int, plan_end: int) -> int:
    return destination << 8 | priority << 6 | 63 - min(lifetime, plan_end).bit_length()


def get_class_destination(traffic_class: int) -> int:
    return traffic_class >> 8


def is_expedited_class(traffic_class: int) -> bool:
    return traffic_class >> 6 & 3 == EXPEDITED


def get_class_urgency(traffic_class: int) -> int:
    """Return a number below `URGENCY_COUNT` that grows by 1 when the lifetime halves."""
    return traffic_class & 63
