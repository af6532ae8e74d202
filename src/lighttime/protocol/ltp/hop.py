"""What the LTP sessions with one neighbor share, and their interface to the bundle layer."""

from lighttime.protocol.bp.block import Block, SignalBundle
from lighttime.protocol.context import Context
from lighttime.protocol.ltp.parameters import HopParameters
from lighttime.protocol.ltp.radio import Radio
from lighttime.protocol.ltp.retry import Prober
from lighttime.protocol.ltp.round_trip import RoundTripModel
from lighttime.protocol.ltp.send_queue import DataSender, SendQueue, ServiceRequester
from lighttime.protocol.ltp.timer_policy import create_timer_policy
from lighttime.protocol.ltp.transmitter import BlockSource, Transmitter


class SpanClient(BlockSource):
    """The bundle layer, as LTP sees it."""

    def reserve_block(self, session: int, priority: int, charge: int) -> bool:
        """Reserve `charge` bytes for an inbound block, or return False."""
        raise NotImplementedError

    def receive_bundles(
        self, session: int, charge: int, block: Block, received: list[int], indexes: list[int]
    ) -> int:
        """Take the bundles of `block` in the index ranges `indexes`.

        `received` has the block's byte ranges that have arrived. Return how much of the remaining
        reservation `charge` this ends.
        """
        raise NotImplementedError

    def close_block(self, session: int, charge: int) -> None:
        """End the remaining reservation `charge`."""
        raise NotImplementedError

    def receive_signal_block(self, signal: SignalBundle) -> None:
        raise NotImplementedError


class Hop:
    """The settings, timers, queue and transmitters toward `peer`."""

    def __init__(
        self,
        context: Context,
        peer: int,
        radios: list[Radio],
        inbound_links: list[int],
        client: SpanClient,
        requester: ServiceRequester,
    ) -> None:
        plan = context.plan
        self.context = context
        self.peer = peer
        self.client = client
        self.engine: int = plan.nodes[context.node].number
        self.peer_engine: int = plan.nodes[peer].number
        self.parameters = parameters = HopParameters(plan, context.settings, context.node, peer)
        self.round_trip = round_trip = RoundTripModel(
            context, [radio.link for radio in radios], inbound_links, parameters.margin
        )
        self.policy = create_timer_policy(context.settings.timers.policy, parameters, round_trip)
        self.prober = Prober(context, peer, self.policy, client)
        self.queue = queue = SendQueue(requester)
        self.transmitters = [
            Transmitter(context, queue, client, round_trip, radio) for radio in radios
        ]

    def withdraw_sender(self, sender: DataSender) -> None:
        """Stop transmitting a closed session."""
        for transmitter in self.transmitters:
            if transmitter.sender is sender:
                transmitter.preempt()
                return
        self.queue.remove_sender(sender)
        self.queue.requester.request_service()
