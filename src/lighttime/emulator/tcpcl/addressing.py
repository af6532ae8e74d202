"""Maps the external nodes behind TCPCL listeners to endpoints of the emulated network."""

from collections import Counter
from typing import Final

from lighttime.plan.model import Endpoint
from lighttime.scenario.run_config import RunConfig

# The listener's own endpoint. It gets expiry reports, and the bundles that a peer does not accept.
LISTENER_SERVICE: Final = 0
# Each external node has a mailbox at its listener, above the service numbers that clients can name.
FIRST_EXTERNAL_SERVICE: Final = 1_000_000_000


def map_external_nodes(run_config: RunConfig) -> dict[int, Endpoint]:
    """Return the endpoint of each external node's mailbox, by ipn node number."""
    endpoints: dict[int, Endpoint] = {}
    mailbox_counts: Counter[int] = Counter()  # by node, which may have several listeners
    for listener in run_config.tcpcl_listeners:
        for number in listener.peer_numbers:
            service = FIRST_EXTERNAL_SERVICE + mailbox_counts[listener.node]
            endpoints[number] = Endpoint(listener.node, service)
            mailbox_counts[listener.node] += 1
    return endpoints
