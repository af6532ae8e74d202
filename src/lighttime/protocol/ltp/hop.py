"""What the LTP sessions with one neighbor share."""

from lighttime.protocol.context import Context
from lighttime.protocol.ltp.parameters import HopParameters
from lighttime.protocol.ltp.radio import Radio
from lighttime.protocol.ltp.retry import Prober
from lighttime.protocol.ltp.round_trip import RoundTripModel
from lighttime.protocol.ltp.send_queue import DataSender, SendQueue
from lighttime.protocol.ltp.timer_policy import create_timer_policy
from lighttime.protocol.ltp.transmitter import Transmitter


class Hop:
    """The settings, timers, queue and transmitters toward `peer`."""

    def __init__(
        self,
        context: Context,
        peer: int,
        radios: list[Radio],
        inbound_links: list[int],
    ) -> None:
        plan = context.plan
        self.context = context
        self.peer = peer
        self.engine: int = plan.nodes[context.node].number
        self.peer_engine: int = plan.nodes[peer].number
        self.parameters = parameters = HopParameters(plan, context.settings, context.node, peer)
        self.round_trip = round_trip = RoundTripModel(
            context, [radio.link for radio in radios], inbound_links, parameters.margin
        )
        self.policy = create_timer_policy(context.settings.timers.policy, parameters, round_trip)
        self.prober = Prober(context, peer, self.policy)
        self.queue = queue = SendQueue(context, peer)
        self.transmitters = [Transmitter(context, queue, round_trip, radio) for radio in radios]

    def load_settings(self) -> None:
        """Follow a new `context.settings`, which has the same segment size."""
        context = self.context
        self.parameters = HopParameters(context.plan, context.settings, context.node, self.peer)
        self.round_trip.set_margin(self.parameters.margin)
        name = context.settings.timers.policy
        self.policy = create_timer_policy(name, self.parameters, self.round_trip)
        self.prober.policy = self.policy

    def withdraw_sender(self, sender: DataSender) -> None:
        """Stop transmitting a closed session."""
        for transmitter in self.transmitters:
            if transmitter.sender is sender:
                transmitter.preempt()
                return
        self.queue.remove_sender(sender)
        self.queue.request_service()
