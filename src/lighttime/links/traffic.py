"""The files that an export's start script sends, and which of them arrived when."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
from xxhash import xxh3_128_digest

from lighttime.links.relay import Clock
from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.document import read_text
from lighttime.plan.errors import InputError
from lighttime.plan.model import Flow, IntArray, Plan
from lighttime.tuner.export.model import FLOWS_NAME, format_flow_name
from lighttime.tuner.export.ports import Program
from lighttime.tuner.export.start_script import parse_flow_rows

# HDTN's `bpsendfile` submits a new file once its size has been constant for 3 s.
_SENDER_DELAYS: Final[dict[Program, int]] = {"ion": 0, "hdtn": 3 * SECOND}
_MIN_RANDOM_SIZE: Final = 8  # smaller files are numbered, because random bytes could repeat


class ExportedFlow(NamedTuple):
    flow: Flow
    destination: str
    max_bundle_size: int
    sender_delay: int

    def get_file_time(self, sequence_number: int) -> int:
        """Return when the sender must get a submission's files to submit them on time."""
        return max(0, self.flow.get_time(sequence_number)) - self.sender_delay

    def list_files(self, sequence_number: int) -> Iterator[tuple[str, int]]:
        """Yield the name and size of each file, and so each bundle, of one submission."""
        size = self.flow.get_size(sequence_number)
        for offset in range(0, size, self.max_bundle_size):
            yield f"{sequence_number}-{offset}.dat", min(self.max_bundle_size, size - offset)


class Arrivals(NamedTuple):
    end: int  # the plan time up to which submissions and arrivals count
    times: IntArray  # in order of flow and sequence number; NEVER if undelivered
    unexpected_file_count: int
    max_submission_lag: int


def read_exported_flows(export_directory: Path, plan: Plan, program: Program) -> list[ExportedFlow]:
    path = export_directory / FLOWS_NAME
    rows = parse_flow_rows(read_text(path))
    if [row.get("flow") for row in rows] != list(map(format_flow_name, plan.flows)):
        raise InputError(f"{path}: the flows differ from the scenario's; run `tune` again")
    flows = []
    for line, (flow, row) in enumerate(zip(plan.flows, rows, strict=True), 2):
        size = row.get("max_bundle_size") or ""
        if not (row.get("destination") and size.isdecimal() and int(size)):
            raise InputError(f"{path}:{line}: expected a destination and a max_bundle_size above 0")
        flows.append(ExportedFlow(flow, row["destination"], int(size), _SENDER_DELAYS[program]))
    return flows


def build_small_payloads(flows: list[ExportedFlow], end: int) -> dict[str, bytes]:
    """Return the content of each small file by name. No two to one destination are equal."""
    payloads, counts = {}, Counter[tuple[str, int]]()
    for index, item in enumerate(flows):
        for number in range(item.flow.count_submissions(end)):
            for name, size in item.list_files(number):
                if size >= _MIN_RANDOM_SIZE:
                    continue
                if (count := counts[item.destination, size]) == 256**size:
                    raise InputError(
                        f"flow {item.flow.name!r}: only its content identifies a received bundle, "
                        f"so at most {count:,} of {size} B can go to {item.destination}; "
                        "change the size"
                    )
                payloads[f"{index}-{name}"] = count.to_bytes(size)
                counts[item.destination, size] += 1
    return payloads


def write_traffic(
    directory: Path, flows: list[ExportedFlow], payloads: dict[str, bytes], end: int
) -> None:
    """Write the script's input. File names are unique, because flows can share a receiver."""
    (directory / "traffic").mkdir()
    (directory / "payloads").mkdir()
    for name, content in payloads.items():
        (directory / "payloads" / name).write_bytes(content)
    for index, item in enumerate(flows):
        with (directory / "traffic" / str(index)).open("w") as file:
            file.writelines(
                f"{item.get_file_time(number) // 1000} {size} {index}-{name}\n"
                for number in range(item.flow.count_submissions(end))
                for name, size in item.list_files(number)
            )


def match_arrivals(directory: Path, flows: list[ExportedFlow], clock: Clock, end: int) -> Arrivals:
    """Match received and sent files by content. The kernel's file times ignore libfaketime."""
    received: dict[tuple[str, bytes], list[int]] = defaultdict(list)
    for path in directory.glob("received-*/*"):
        if (time := clock.get_plan_time(path.stat().st_mtime_ns)) <= end:
            destination = path.parent.name.removeprefix("received-")
            received[destination, xxh3_128_digest(path.read_bytes())].append(time)
    for times in received.values():
        times.sort(reverse=True)
    arrival_times, max_lag = [], 0
    for index, item in enumerate(flows):
        for number in range(item.flow.count_submissions(end)):
            arrival_time = item.flow.get_time(number)
            for name, _ in item.list_files(number):
                path, sent_time, times = directory / f"sent/{index}/{index}-{name}", end, []
                if path.exists():
                    sent_time = clock.get_plan_time(path.stat().st_ctime_ns)
                    times = received[item.destination, xxh3_128_digest(path.read_bytes())]
                arrival_time = max(arrival_time, times.pop() if times else NEVER)
                max_lag = max(max_lag, sent_time - item.get_file_time(number))
            arrival_times.append(arrival_time)
    return Arrivals(
        end, np.array(arrival_times, np.int64), sum(map(len, received.values())), max_lag
    )
