"""Finds the user at the other end of a connection within this machine."""

import socket
import struct
from typing import Final

_CREDENTIALS: Final = struct.Struct("iII")  # ucred: pid, uid, gid
# The same in every network namespace. It matches unbound sockets, and those bound to the interface.
_LOOPBACK_INDEX: Final = 1
# The rest is from sock_diag(7).
_NETLINK_SOCK_DIAG: Final = 4
_SOCK_DIAG_BY_FAMILY: Final = 20
_NLM_F_REQUEST: Final = 1
_TCP_LISTEN: Final = 10
_ALL_STATES: Final = 0xFFFFFFFF
_NO_COOKIE: Final = 0xFFFFFFFF
_HEADER: Final = struct.Struct("=IHH8x")  # nlmsghdr: size, type, flags
_ADDRESSES: Final = struct.Struct(">HH16s16s")  # the ports, then the addresses, of a socket
_REQUEST: Final = struct.Struct(f"=BB2xI{_ADDRESSES.size}sIII")  # inet_diag_req_v2
_REPLY: Final = struct.Struct("=xB62xII")  # inet_diag_msg: state, uid, inode


def find_unix_peer_user(stream: socket.socket) -> int:
    """Return the ID of the user who connected to `stream`, or who created its listener."""
    credentials = stream.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
    user_id: int = _CREDENTIALS.unpack(credentials)[1]
    return user_id


def find_tcp_peer_user(stream: socket.socket) -> int:
    """Return the ID of the user who has the other end of an IPv4 loopback `stream`.

    Raise OSError if no process has that end open.
    """
    (peer_host, peer_port), (host, port) = stream.getpeername(), stream.getsockname()
    addresses = _ADDRESSES.pack(
        peer_port, port, socket.inet_aton(peer_host), socket.inet_aton(host)
    )
    socket_id = (addresses, _LOOPBACK_INDEX, _NO_COOKIE, _NO_COOKIE)
    request = _REQUEST.pack(socket.AF_INET, socket.IPPROTO_TCP, _ALL_STATES, *socket_id)
    header = _HEADER.pack(_HEADER.size + len(request), _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as netlink:
        netlink.send(header + request)
        reply = netlink.recv(4096)
    if _HEADER.unpack_from(reply)[1] == _SOCK_DIAG_BY_FAMILY:
        state, user_id, inode = _REPLY.unpack_from(reply, _HEADER.size)
        # A closed socket has no inode and reports user 0. A listener matches if nothing else does.
        if inode and state != _TCP_LISTEN:
            return int(user_id)
    raise ConnectionError("the kernel lists no open socket for the peer")
