"""Files per second that each way of saving small files durably reaches. See client-api.md.

python journal/experiments/recv_file_creation.py DIRECTORY
"""

import ctypes
import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

FILE_COUNT = 8192
libc = ctypes.CDLL(None)
pool = ThreadPoolExecutor(32)


def save_batch(directory, names, sync, publish):
    descriptors = []
    for name in names:
        fd = os.open(f".{name}", os.O_WRONLY | os.O_CREAT | os.O_EXCL, dir_fd=directory)
        os.write(fd, bytes(200))
        descriptors.append(fd) if sync == "fsync" else os.close(fd)
    if sync == "syncfs":
        libc.syncfs(directory)
    list(pool.map(os.fsync, descriptors))
    for fd in descriptors:
        os.close(fd)
    for name in names:
        publish(f".{name}", name, src_dir_fd=directory, dst_dir_fd=directory)
    os.fsync(directory)
    for name in names if publish is os.link else []:
        os.unlink(f".{name}", dir_fd=directory)


for sync, publish, batch_size in 3 * [
    ("fsync", os.link, 128),
    ("fsync", os.link, 512),
    ("syncfs", os.link, 128),
    ("syncfs", os.link, 1024),
    ("syncfs", os.rename, 1024),
]:
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as path:
        directory = os.open(path, os.O_RDONLY)
        start_time, start_cpu_time = time.monotonic(), time.process_time()
        for start in range(0, FILE_COUNT, batch_size):
            save_batch(directory, list(map(str, range(start, start + batch_size))), sync, publish)
        rate = FILE_COUNT / (time.monotonic() - start_time)
        cpu_time = (time.process_time() - start_cpu_time) / FILE_COUNT
        print(f"{sync} {publish.__name__} {batch_size}: {rate:.0f}/s, {cpu_time * 1e6:.0f} µs CPU")
