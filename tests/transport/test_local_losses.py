"""A local sender reports every message that it drops."""

import socket

from lighttime.transport.event_loop import EventLoop
from lighttime.transport.local_sockets import LocalReceiver, LocalSender


def test_end_of_stream_before_a_repeated_write_is_a_loss(tmp_path):
    receiver_loop, sender_loop, losses = EventLoop(), EventLoop(), []
    receiver = LocalReceiver(receiver_loop, tmp_path, 1, print, losses.append)
    connection = LocalSender(sender_loop, tmp_path, losses.append).connect_process(1)
    connection._stream.shutdown(socket.SHUT_WR)
    connection.send(b"frame")
    receiver.receive_messages()
    sender_loop.poll(0)
    assert connection.is_closed and [type(error) for error in losses] == [BrokenPipeError]
