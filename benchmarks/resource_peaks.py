"""Print the peak memory and disk of `lighttime run ARGUMENTS`, to compare with `check`.

Memory is the sum of all processes' proportional set sizes. The run directory is created in the
working directory, and deleted.
"""

import re
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from lighttime.plan.units import describe_size

MIN_SAMPLE_SECONDS = 0.1


def measure_memory(process_id: int) -> int:
    size, directory = 0, Path(f"/proc/{process_id}")
    with suppress(OSError):  # the process has ended
        kilobytes = re.findall(r"^Pss: +(\d+)", (directory / "smaps_rollup").read_text(), re.M)
        size = 1024 * sum(map(int, kilobytes))
        for path in directory.glob("task/*/children"):
            size += sum(measure_memory(int(child)) for child in path.read_text().split())
    return size


def measure_disk(directory: str) -> int:
    output = subprocess.run(["du", "-sB1", directory], capture_output=True, check=False).stdout
    return int(output.split()[0])


def main() -> None:
    memory = disk = 0
    with tempfile.TemporaryDirectory(dir=".") as directory:
        command = ["lighttime", "run", *sys.argv[1:], "--out", f"{directory}/run"]
        with subprocess.Popen(command) as process:
            while process.poll() is None:
                start_time = time.monotonic()
                memory = max(memory, measure_memory(process.pid))
                disk = max(disk, measure_disk(directory))
                time.sleep(max(MIN_SAMPLE_SECONDS, 2 * (time.monotonic() - start_time)))
    print(f"peak memory {describe_size(memory)}, peak disk {describe_size(disk)}")
    sys.exit(process.returncode)


if __name__ == "__main__":
    main()
