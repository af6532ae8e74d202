"""A Numba kernel that runs a list of payload system calls without the GIL.

A thread that called them from Python would wait for the node's main thread after each one
(journal/payload-mover.md). A *call* is a row of words: kind, descriptor, address, size, position.
"""

import errno
import os
import select
import socket
from functools import partial
from typing import Final

import numpy as np

from lighttime.emulator.sync.atomics import declare_function, load_word, store_word
from lighttime.plan.model import IntArray
from lighttime.protocol.numba_kernels import compile_kernel
from lighttime.transport.zero_copy import READ_RETRY_COUNT, READ_RETRY_MICROSECONDS

CALL_WIDTH: Final = 5
WRITE: Final = 0  # from `address` to the file at `position`
COMPARE: Final = 1  # the file at `position` with `address`
RECEIVE: Final = 2  # from a socket to `address`; fails if the peer has closed the socket since
WRITE_RECEIVED: Final = 3  # a WRITE of bytes of the preceding RECEIVE
SEND: Final = 4  # to a socket from the file whose descriptor is `address`, at `position`
AWAIT: Final = 5  # until the word at `address` is at least `position`

# The words of a thread's state.
CALL_COUNT: Final = 0  # of its completed calls
_ERROR_NUMBER: Final = 1  # of the call that failed; 0 if it found other bytes, or none
_ARGUMENT: Final = 2  # for a system call that takes a pointer
_READ_BUFFER: Final = 3
# Payloads are read in parts that stay in the processor's cache until they are compared.
_READ_SIZE: Final = 256 << 10
STATE_WIDTH: Final = _READ_BUFFER + _READ_SIZE // 8

_AWAIT_MICROSECONDS: Final = 300
_EINTR: Final = errno.EINTR
_EIO: Final = errno.EIO
_MSG_WAITALL: Final = int(socket.MSG_WAITALL)
_POLLRDHUP: Final = select.POLLRDHUP

_pwrite: Final = declare_function("pwrite", 4)
_pread: Final = declare_function("pread", 4)
_recv: Final = declare_function("recv", 4)
_sendfile: Final = declare_function("sendfile", 4)
_poll: Final = declare_function("poll", 3)
_memcmp: Final = declare_function("memcmp", 3)
_usleep: Final = declare_function("usleep", 1)
_locate_errno: Final = declare_function("__errno_location", 0)


@compile_kernel
def _read_error_number(result: int) -> int:
    if result >= 0:
        return 0
    address = _locate_errno()  # of 32 bits, which may be either half of a word
    return load_word(address & ~7) >> 8 * (address & 7) & 0xFFFFFFFF


@compile_kernel
def _run_call(call: IntArray, state: int) -> bool:
    kind, fd, address, size, position = call[0], call[1], call[2], call[3], call[4]
    argument, buffer = state + 8 * _ARGUMENT, state + 8 * _READ_BUFFER
    while kind == AWAIT and load_word(address) < position:
        _usleep(_AWAIT_MICROSECONDS)
    offset = retry_count = 0
    while offset < size:
        if kind == COMPARE:
            result = _pread(fd, buffer, min(size - offset, _READ_SIZE), position + offset)
            if result > 0 and _memcmp(buffer, address + offset, result) & 0xFFFFFFFF:
                return False
        elif kind == RECEIVE:
            result = _recv(fd, address + offset, size - offset, _MSG_WAITALL)
        elif kind == SEND:
            store_word(argument, position + offset)
            result = _sendfile(fd, address, argument, size - offset)
        else:
            result = _pwrite(fd, address + offset, size - offset, position + offset)
        if result > 0:
            offset += result
        elif _read_error_number(result) == _EIO and retry_count < READ_RETRY_COUNT:
            retry_count += 1
            _usleep(READ_RETRY_MICROSECONDS)
        elif _read_error_number(result) != _EINTR:
            store_word(state + 8 * _ERROR_NUMBER, _read_error_number(result))
            return False
    if kind != RECEIVE:
        return True
    # The sender's next incarnation may have overwritten the pages behind the bytes.
    store_word(argument, _POLLRDHUP << 32 | fd)  # a little-endian `struct pollfd`
    while _read_error_number(_poll(argument, 1, 0) << 32) == _EINTR:
        pass
    return load_word(argument) >> 48 == 0


@partial(compile_kernel, nogil=True)
def run_calls(calls: IntArray, index: int, first_count: int, state: IntArray) -> int:
    """Run `calls` from `index` on. Return the index of the first that fails, or their number.

    `first_count` is the thread's CALL_COUNT before the first of `calls`.
    """
    address = int(np.int64(state.ctypes.data))
    state[_ERROR_NUMBER] = 0
    while True:
        store_word(address + 8 * CALL_COUNT, first_count + index)
        if index == len(calls) or not _run_call(calls[index], address):
            return index
        index += 1


def get_error(state: IntArray) -> OSError | None:
    """Return the error of the system call at which `run_calls` has stopped, if it had one."""
    number = int(state[_ERROR_NUMBER])
    return OSError(number, os.strerror(number)) if number else None


def view_calls(data: bytes) -> IntArray:
    return np.frombuffer(data, np.int64).reshape(-1, CALL_WIDTH)


def warm_up() -> None:
    """Load the kernel, so that forked processes share it."""
    run_calls(view_calls(b""), 0, 0, np.zeros(1, np.int64))
