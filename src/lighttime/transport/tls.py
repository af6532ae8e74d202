"""Mutual TLS 1.3, without I/O. Both ends present, and trust only, the key's certificate."""

import mmap
import ssl
import threading
from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache
from typing import Final

from lighttime.store.interface import Buffer
from lighttime.transport.framing import AuthenticationError
from lighttime.transport.system_calls import create_memory_file

CHUNK_SIZE: Final = 256 << 10  # bytes per read or write; they stay in the processor's cache


@lru_cache(maxsize=8)
def get_tls_context(key: bytes, *, is_client: bool) -> ssl.SSLContext:
    """Call this before forking processes that connect, or each repeats a slow import."""
    from lighttime.transport.certificate import derive_certificate

    certificate, private_key = derive_certificate(key)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT if is_client else ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(cadata=certificate.decode())
    if not is_client:
        context.num_tickets = 0
    # `ssl` reads a private key only from a path, and this one never reaches a disk.
    with open(create_memory_file("certificate"), "wb", buffering=0) as file:
        file.write(certificate + private_key)
        context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
    return context


def _convert_error(error: ssl.SSLError) -> AuthenticationError:
    return AuthenticationError(
        "authentication failed: the cluster keys differ, the peer runs another version, or data "
        f"was altered (TLS: {error.reason})"
    )


class TlsSession:
    """One end of a connection. One thread may encrypt while another decrypts."""

    def __init__(self, key: bytes, is_client: bool) -> None:
        self.input_buffer = memoryview(mmap.mmap(-1, CHUNK_SIZE, flags=mmap.MAP_PRIVATE))
        self._incoming = ssl.MemoryBIO()
        self._outgoing = ssl.MemoryBIO()
        self._tls = get_tls_context(key, is_client=is_client).wrap_bio(
            self._incoming, self._outgoing, server_side=not is_client
        )
        self._lock = threading.Lock()

    def advance_handshake(self, send: Callable[[bytes], None]) -> bool:
        """Pass the next records, or an alert, to `send`. Return whether the handshake is done."""
        try:
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            return False
        except ssl.SSLError as error:
            raise _convert_error(error) from error
        finally:
            if records := self._outgoing.read():
                send(records)
        return True

    def add_input(self, size: int) -> None:
        """Take the `size` bytes that the caller has received into `input_buffer`."""
        with self._lock:
            self._incoming.write(self.input_buffer[:size])

    def encrypt_parts(self, parts: Sequence[Buffer]) -> Iterator[bytes]:
        """Yield the records of the concatenation of `parts`."""
        if sum(map(len, parts)) <= CHUNK_SIZE:
            parts = [b"".join(parts)]
        for part in parts:
            for offset in range(0, len(part), CHUNK_SIZE):
                with self._lock:
                    self._tls.write(memoryview(part)[offset : offset + CHUNK_SIZE])
                    records = self._outgoing.read()
                yield records

    def has_input(self) -> bool:
        """Return whether received bytes await `decrypt_into`."""
        with self._lock:
            return bool(self._incoming.pending or self._tls.pending())

    def decrypt_into(self, target: memoryview) -> int:
        """Fill `target` as far as the complete records of the input allow; return that size."""
        size, capacity, tls = 0, len(target), self._tls
        with self._lock:
            try:
                while size < capacity and (self._incoming.pending or tls.pending()):
                    # With a buffer, `read` returns a size, which its type stub omits.
                    count: int = tls.read(capacity - size, target[size:])  # type: ignore[assignment]
                    if not count:
                        raise ConnectionResetError("the peer ended the TLS session")
                    size += count
            except ssl.SSLWantReadError:
                pass
            except ssl.SSLError as error:
                raise _convert_error(error) from error
        return size
