"""Finds the host daemon that relays a node, without waiting for hosts that do not answer."""

import threading
from collections.abc import Callable, Sequence

from lighttime.transport.blocking import BlockingConnection

HostAddress = tuple[str, int]


class Dialer:
    """Makes one attempt per address at a time. An attempt outlasts the call that started it."""

    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._pending: set[HostAddress] = set()
        self._errors: dict[HostAddress, OSError] = {}
        self._connections: dict[HostAddress, BlockingConnection] = {}
        self._is_closed = False

    def dial_addresses(
        self,
        addresses: Sequence[HostAddress],
        connect: Callable[[HostAddress], BlockingConnection],
        timeout: float,
    ) -> tuple[HostAddress, BlockingConnection] | None:
        """Return the first connection to one of `addresses` that `timeout` seconds yield."""

        def find_address() -> HostAddress | None:
            return next(filter(self._connections.__contains__, addresses), None)

        with self._condition:
            for address in set(addresses) - self._pending - self._connections.keys():
                self._pending.add(address)
                threading.Thread(target=self._dial, args=(address, connect), daemon=True).start()
            self._condition.wait_for(
                lambda: find_address() or self._pending.isdisjoint(addresses), timeout
            )
            found = find_address()
            return None if found is None else (found, self._connections.pop(found))

    def get_error(self, address: HostAddress) -> OSError:
        return self._errors.get(address) or TimeoutError("timed out")

    def close(self) -> None:
        with self._condition:
            self._is_closed = True
            while self._connections:
                self._connections.popitem()[1].close()

    def _dial(
        self, address: HostAddress, connect: Callable[[HostAddress], BlockingConnection]
    ) -> None:
        try:
            connection = connect(address)
            with self._condition:
                self._errors.pop(address, None)
                self._connections[address] = connection
                if self._is_closed:
                    self.close()
        except OSError as error:
            self._errors[address] = error
        finally:
            with self._condition:
                self._pending.remove(address)
                self._condition.notify_all()
