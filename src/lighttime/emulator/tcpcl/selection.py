"""The `--tcpcl` option of a run."""

import re
from collections.abc import Sequence
from dataclasses import replace
from typing import Final

from lighttime.plan.errors import InputError
from lighttime.scenario.nodes import NodeResolver, parse_node_number
from lighttime.scenario.run_config import RunConfig, TcpclListener
from lighttime.transport.sockets import create_listener

LOOPBACK_ADDRESS: Final = "127.0.0.1"


def _parse_listener(text: str, resolver: NodeResolver, used_numbers: set[int]) -> TcpclListener:
    match = re.fullmatch(r"((?:ipn:)?[^:]+):([0-9]{1,5})(?::(.+))?", text.strip())
    if match is None or not 0 < int(match[2]) < 65536:
        raise InputError(
            f"--tcpcl {text!r}: expected NODE:PORT[:NUMBER,...], such as station1:4556:100"
        )
    peer_numbers = []
    for reference in match[3].split(",") if match[3] else []:
        number = parse_node_number(reference)
        if number is None or number in used_numbers:
            raise InputError(f"--tcpcl {text!r}: {reference!r} is not an unused ipn node number")
        used_numbers.add(number)
        peer_numbers.append(number)
    return TcpclListener(resolver.find_node(match[1]), int(match[2]), peer_numbers)


def select_listeners(
    run_config: RunConfig, options: Sequence[str], *, is_local: bool = True
) -> RunConfig:
    """Return `replay` with a listener per option. With `is_local`, its port must be free."""
    if not options:
        return run_config
    if run_config.speed is None:
        raise InputError("--tcpcl requires a numeric --speed, such as --speed 60")
    resolver = NodeResolver(run_config.plan.nodes)
    used_numbers = {node.number for node in run_config.plan.nodes}
    listeners: dict[int, TcpclListener] = {}
    for text in options:
        listener = _parse_listener(text, resolver, used_numbers)
        if listeners.setdefault(listener.port, listener) is not listener:
            raise InputError(f"--tcpcl {text!r}: port {listener.port} is given twice")
        if is_local:
            try:
                create_listener((LOOPBACK_ADDRESS, listener.port)).close()
            except OSError as error:
                raise InputError(f"--tcpcl {text!r}: {error.strerror}") from error
    return replace(run_config, tcpcl_listeners=list(listeners.values()))
