import os
import socket

import pytest

from lighttime.transport.peer_users import find_tcp_peer_user, find_unix_peer_user
from lighttime.transport.sockets import create_listener


def test_unix_peer_is_this_user():
    first, second = socket.socketpair()
    with first, second:
        assert find_unix_peer_user(first) == os.geteuid()


def test_tcp_peer_is_the_user_who_created_its_socket():
    own_id = os.geteuid()
    user_id = own_id or 65534  # only root can act as another user
    os.seteuid(user_id)
    try:
        peer = socket.socket()
    finally:
        os.seteuid(own_id)
    with peer, create_listener(("127.0.0.1", 0)) as listener:
        peer.connect(listener.getsockname())
        with listener.accept()[0] as stream:
            assert find_tcp_peer_user(stream) == user_id


def test_tcp_peer_has_a_user_until_it_closes_its_socket():
    with create_listener(("127.0.0.1", 0)) as listener:
        peer = socket.create_connection(listener.getsockname())
        with peer, listener.accept()[0] as stream:
            peer.shutdown(socket.SHUT_WR)
            assert find_tcp_peer_user(stream) == os.geteuid()
            peer.close()  # the kernel now reports user 0
            with pytest.raises(ConnectionError):
                find_tcp_peer_user(stream)


def test_tcp_peer_may_be_bound_to_the_loopback_interface():
    with socket.socket() as peer, create_listener(("127.0.0.1", 0)) as listener:
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"lo")
        peer.connect(listener.getsockname())
        with listener.accept()[0] as stream:
            assert find_tcp_peer_user(stream) == os.geteuid()
