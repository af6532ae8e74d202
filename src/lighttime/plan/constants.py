"""Time units and priority classes. Plan time is an integer number of nanoseconds."""

from typing import Final

MILLISECOND: Final = 1_000_000
SECOND: Final = 1_000_000_000
MINUTE: Final = 60 * SECOND
HOUR: Final = 3600 * SECOND
DAY: Final = 86400 * SECOND
DTN_EPOCH: Final = 946_684_800 * SECOND  # 2000-01-01 UTC as a Unix time

# A link with a greater one-way delay is a long-delay link, on which round trips are avoided.
MAX_SHORT_DELAY: Final = 10 * SECOND

# Later than every plan time. Sums of a few such values still fit a signed 64-bit integer.
NEVER: Final = 1 << 60
UNLIMITED: Final = 1 << 60

BULK: Final = 0
NORMAL: Final = 1
EXPEDITED: Final = 2
# LTP control segments and custody signals. Applications cannot submit at this priority.
CONTROL: Final = 3
PRIORITY_NAMES: Final = ("bulk", "normal", "expedited")

# A link mask has bit `i` set if `Plan.link_types[i]` is permitted.
ALL_LINK_TYPES: Final = (1 << 60) - 1

# Storage charged per stored bundle on top of its payload length. It covers the bundle's headers
# and, after expiry, its expiry report, whose whole charge is this value.
BUNDLE_STORAGE_OVERHEAD: Final = 256
# The typical encoded size of a bundle's headers, for estimates of traffic volume.
BUNDLE_HEADER_SIZE: Final = 90
