"""Runs a command in a new network namespace, and gives its parent UDP sockets there.

Usage, under `unshare --net`: python -m lighttime.links.namespace DESCRIPTOR COUNT COMMAND...
"""

import fcntl
import os
import signal
import socket
import struct
import sys
from typing import Final

from lighttime.transport.system_calls import set_parent_death_signal

_SIOCSIFFLAGS: Final = 0x8914
_LOOPBACK_UP: Final = struct.pack("16sH22x", b"lo", 1)


def main() -> None:
    descriptor, count, *command = sys.argv[1:]
    set_parent_death_signal(signal.SIGKILL)
    with socket.socket(fileno=int(descriptor)) as channel:
        with socket.socket() as control:
            fcntl.ioctl(control, _SIOCSIFFLAGS, _LOOPBACK_UP)
        for _ in range(int(count)):
            with socket.socket(type=socket.SOCK_DGRAM) as listener:
                socket.send_fds(channel, [b"\0"], [listener.fileno()])
        if not channel.recv(1):  # until the parent has bound them
            sys.exit(1)
    for number in (signal.SIGPIPE, signal.SIGXFSZ):  # Python ignores these
        signal.signal(number, signal.SIG_DFL)
    os.execvp(command[0], command)


if __name__ == "__main__":
    main()
