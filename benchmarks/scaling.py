"""Measures how the CPU time and the memory of commands grow with one dimension of their input.

    python benchmarks/scaling.py sessions 40000 400000 --executable OLD --executable NEW

Each executable runs each size in turn. The CPU time includes the awaited children, and the memory
is that of the largest process. Equal checksums of the digests show that the results are equal.
"""

import argparse
import hashlib
import os
import re
import subprocess
import sys
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path

HEADER = "source,destination,contact_start(s),contact_end(s),data_rate(bps),delay(s),link_type\n"
RUN_ARGUMENTS = ["run", ".", "--payload", "virtual", "--in-process", "--out", "out"]
RunCommand = Callable[[list[str]], object]


def write_pair(directory: Path, end: int, delay: int, text: str) -> None:
    rows = "".join(f"{hop},0,{end},2000000,{delay},x\n" for hop in ("a,b", "b,a"))
    (directory / "plan.csv").write_text(HEADER + rows)
    (directory / "scenario.toml").write_text('[files]\nplanned_contacts = "plan.csv"\n' + text)


def format_flow(size: str, interval: str, count: int, other_keys: str = "") -> str:
    return (
        f'[[flows]]\nname = "packets"\nsource = "a"\ndestination = "b"\nsize = "{size}"\n'
        f'interval = "{interval}"\ncount = {count}\n{other_keys}\n'
    )


def prepare_sessions(directory: Path, count: int, _run: RunCommand) -> list[str]:
    """Expedited bundles, each with its own session, over 20 min of light time."""
    write_pair(
        directory, 20_000, 1200, format_flow("200 B", "3 ms", count, 'priority = "expedited"')
    )
    return RUN_ARGUMENTS


def prepare_crashes(directory: Path, count: int, _run: RunCommand) -> list[str]:
    """Scripted crashes of each of two nodes, and one bundle per crash."""
    crashes = "".join(
        f'[error_model.crashes.{name}]\nmean_interval = "100 s"\nduration = "1 s"\n'
        for name in "ab"
    )
    write_pair(directory, 100 * count, 2, format_flow("1 kB", "99 s", count) + crashes)
    return RUN_ARGUMENTS


def write_late_packets(directory: Path, count: int) -> None:
    outage = '[[faults]]\nkind = "outage"\nlink = "a<->b"\nstart = "1 h"\nend = "3 h"\n'
    write_pair(
        directory, 604_800, 900, outage + format_flow("100 B", "10 ms", count, 'deadline = "1 h"')
    )


def prepare_report(directory: Path, count: int, run: RunCommand) -> list[str]:
    """Delivered submissions of a run with late ones."""
    write_late_packets(directory, count)
    run(RUN_ARGUMENTS)
    return ["report", "out", "--budget", "5s"]


def prepare_products(directory: Path, count: int, _run: RunCommand) -> list[str]:
    """Periodic products in `whatif`."""
    write_late_packets(directory, count)
    option = '[[options]]\nname = "option"\nproducts = [{ flow = "packets", priority = "bulk" }]\n'
    (directory / "options.toml").write_text(option)
    return ["whatif", ".", "options.toml", "--seeds", "1", "--jobs", "1", "--out", "out"]


def prepare_backlog(directory: Path, count: int, run: RunCommand) -> list[str]:
    """Rows that `report --backlog-at` writes."""
    write_pair(directory, 604_800, 900, format_flow("100 B", "1 ms", count))
    (directory / "plan.csv").write_text(
        (directory / "plan.csv").read_text().replace(",0,", ",20000,")
    )
    run(RUN_ARGUMENTS)
    return ["report", "out", "--budget", "0", "--backlog-at", "19000s", "--backlog-out", "out.csv"]


def prepare_rules(directory: Path, count: int, _run: RunCommand) -> list[str]:
    """Listed products, of which an option names every hundredth."""
    write_pair(directory, 90_000, 900, 'submissions = "products.csv"\n')
    rows = "".join(f"{index * 80_000 / count} s,a,b,2 kB,image-{index}\n" for index in range(count))
    (directory / "products.csv").write_text("time,source,destination,size,name\n" + rows)
    rules = (
        f'{{ name = "image-{index}", priority = "expedited" }}' for index in range(0, count, 100)
    )
    (directory / "options.toml").write_text(
        f'[[options]]\nname = "option"\nproducts = [{", ".join(rules)}]\n'
    )
    return ["whatif", ".", "options.toml", "--seeds", "1", "--jobs", "1", "--out", "out"]


def prepare_sweep(directory: Path, count: int, _run: RunCommand) -> list[str]:
    """Replays of one bundle."""
    write_pair(directory, 600, 1, format_flow("10 kB", "1 s", 1))
    return ["sweep", ".", "--seeds", str(count), "--jobs", "1", "--out", "out"]


def prepare_changes(
    directory: Path, count: int, run: RunCommand, top_level: str = "", is_drawn: bool = False
) -> list[str]:
    """Changes that each cancel passes of a Halcyon week."""
    run(["generate", "halcyon", "--seed", "611", "--out", "plan"])
    path = directory / "plan/scenario.toml"
    text = path.read_text().replace("[files]", top_level + "\n[files]")
    if is_drawn:
        text = text.replace('actual_contacts = "actual_contacts.csv"', "")
    for index in range(count):
        time = 4200 + index * 600_000 // count
        link = f"orbiter{index % 3 + 1}<->station*"
        text += (
            f'\n[[changes]]\nat = {time}\ncancel = [{{ link = "{link}", end = {time + 11_000} }}]\n'
        )
    path.write_text(text)
    return ["run", "plan", *RUN_ARGUMENTS[2:], "--duration", "2h"]


def prepare_conversion(directory: Path, count: int, _run: RunCommand) -> list[str]:
    """Contacts in ION's format, each with a range."""
    with (directory / "plan.ionrc").open("w") as file:
        for index in range(count):
            start, hop = index // 100 * 100, f"{1 + index % 100} {1 + (index + 1) % 100}"
            file.write(f"a contact +{start} +{start + 50} {hop} 100000\n")
            file.write(f"a range +{start} +{start + 50} {hop} {1 + index % 7}\n")
    return ["convert", "plan.ionrc", "out.csv"]


CASES = {
    "sessions": prepare_sessions,
    "crashes": prepare_crashes,
    "report": prepare_report,
    "products": prepare_products,
    "backlog": prepare_backlog,
    "rules": prepare_rules,
    "sweep": prepare_sweep,
    "changes": prepare_changes,
    "changes-drawn": partial(prepare_changes, is_drawn=True),
    "changes-acquired": partial(prepare_changes, top_level="start = 3600\nacquisition_time = 20"),
    "conversion": prepare_conversion,
}


def measure_command(executable: str, directory: Path, arguments: list[str]) -> tuple[float, float]:
    """Return the CPU seconds and the peak gigabytes."""
    with (directory / "output.txt").open("w+") as output:
        process = subprocess.Popen(
            [executable, *arguments], cwd=directory, stdout=output, stderr=output
        )
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(status)
        if process.returncode:
            output.seek(0)
            sys.exit(f"{arguments} exited with {process.returncode}:\n{output.read()[-2000:]}")
    return usage.ru_utime + usage.ru_stime, usage.ru_maxrss * 1024 / 1e9


def compute_checksum(directory: Path) -> str:
    """Cover the digests in the JSON files of `directory`, and its resulting tables."""
    checksum = hashlib.sha256()
    for path in sorted(directory.glob("out/*.json*")):
        checksum.update(b"".join(sorted(re.findall(rb'"digest": ?"\w+"', path.read_bytes()))))
    for name in "out.csv", "out/products.csv", "out/backlog.csv":
        if (directory / name).exists():
            with (directory / name).open("rb") as file:
                checksum.update(hashlib.file_digest(file, "sha256").digest())
    return checksum.hexdigest()[:8]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("sizes", type=int, nargs="+")
    parser.add_argument("--executable", action="append", help="default: that of this Python")
    parser.add_argument("--repeats", type=int, default=1)
    options = parser.parse_args()
    for size in options.sizes * options.repeats:
        for executable in options.executable or [str(Path(sys.executable).with_name("lighttime"))]:
            with tempfile.TemporaryDirectory() as name:
                run = partial(measure_command, executable, directory := Path(name))
                seconds, gigabytes = run(CASES[options.case](directory, size, run))
                result = f"{seconds:.1f} CPU s, {gigabytes:.2f} GB, {compute_checksum(directory)}"
                print(f"{options.case} {size}: {result}, {executable}", flush=True)


if __name__ == "__main__":
    main()
