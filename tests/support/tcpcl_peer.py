"""A TCPCLv4 peer, written from RFC 9174 without the product's codec."""

import contextlib
import socket
import struct

from tests.support.cluster import TIMEOUT_S

SEGMENT_SIZE = 10_000
TRANSFER_MRU = 2_000_000
NO_RESOURCES, NOT_ACCEPTABLE = 2, 4


class Peer(contextlib.AbstractContextManager):
    def __init__(self, port, node_id):
        self._stream = socket.create_connection(("127.0.0.1", port), TIMEOUT_S)
        self._reader = self._stream.makefile("rb")
        self._transfer_id = 0
        self.traffic = []  # (is_sent, bytes)
        self.write_fields("4sBB", b"dtn!", 4, 0)
        assert self.read_fields("4sBB") == (b"dtn!", 4, 0)
        name = node_id.encode()
        self.write_fields(
            f"BHQQH{len(name)}sI", 7, 0, SEGMENT_SIZE, TRANSFER_MRU, len(name), name, 0
        )
        self.node_id, _ = self.read_fields(f"{self.read_fields('BHQQH')[-1]}sI")

    def __exit__(self, exception_type, *exception):
        with self._stream, self._reader:
            if exception_type is None:
                self.write_fields("BBB", 5, 0, 0)
                reply = self.read_fields("BBB")
                if reply == (5, 0, 0):
                    raise EOFError("the node sent its own SESS_TERM instead of a reply")
                assert reply == (5, 1, 0)
                assert self._reader.read() == b""

    def write_fields(self, layout, *values):
        self.traffic.append((True, struct.pack(f">{layout}", *values)))
        self._stream.sendall(self.traffic[-1][1])

    def finish_stream(self):
        """Half-close the connection, and return all that the node still sends."""
        with self._stream, self._reader:
            self._stream.shutdown(socket.SHUT_WR)
            return self._reader.read()

    def read_fields(self, layout):
        size = struct.calcsize(f">{layout}")
        data = self._reader.read(size)
        if len(data) < size:
            raise EOFError
        previous = b"" if self.traffic[-1][0] else self.traffic.pop()[1]
        self.traffic.append((False, previous + data))
        return struct.unpack(f">{layout}", data)

    def send_bundle(self, data):
        """Return the refusal reason, or None."""
        self._transfer_id += 1
        for start in range(0, len(data), SEGMENT_SIZE):
            part = data[start : start + SEGMENT_SIZE]
            flags = 2 * (start == 0) + (start + len(part) == len(data))
            layout = f"BBQ{'' if start else '4x'}Q{len(part)}s"
            self.write_fields(layout, 1, flags, self._transfer_id, len(part), part)
            message_type, flags_or_reason, transfer_id = self.read_fields("BBQ")
            if message_type == 3:
                return flags_or_reason
            assert (message_type, flags_or_reason, transfer_id) == (2, flags, self._transfer_id)
            assert self.read_fields("Q") == (start + len(part),)
        return None

    def receive_bundle(self, refusal_reason=None, save_bundle=None):
        """Call `save_bundle(data)` before the answer to the last segment."""
        data, flags = b"", 0
        while not flags & 1:
            message_type, flags, transfer_id, size = self.read_fields("BBQQ" if data else "BBQ4xQ")
            assert message_type == 1 and size <= SEGMENT_SIZE
            data += self.read_fields(f"{size}s")[0]
            if flags & 1 and save_bundle:
                save_bundle(data)
            if refusal_reason is None:
                self.write_fields("BBQQ", 2, flags, transfer_id, len(data))
            else:
                self.write_fields("BBQ", 3, refusal_reason, transfer_id)
        return data
