"""Makes one end of a loopback connection unreachable."""

import ctypes
import os
import socket
import struct

import pytest

SO_ATTACH_FILTER = 26
BPF_RET = 6


def drop_incoming_packets(descriptor):
    """Attach a socket filter, so that `descriptor` sends no acknowledgement or reset."""
    instruction = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(instruction))
    with socket.socket(fileno=os.dup(descriptor)) as stream:
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 0)
        try:
            stream.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
        except PermissionError:
            pytest.skip("this kernel requires CAP_NET_ADMIN for a filter on a TCP socket")
