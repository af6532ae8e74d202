"""What `recv` and `extract` share."""

import sys
from collections.abc import Iterable
from pathlib import Path

import typer

from lighttime.client import Bundle, CorruptPayloadError, ExpiryReport
from lighttime.client.output_directory import SaveResult
from lighttime.plan.units import describe_size


def print_saved(directory: Path, bundles: list[Bundle], results: list[SaveResult]) -> int:
    """Print a line for each bundle, and return the number of corrupt ones."""
    prefix = str(directory / "_")[:-1]
    size_texts = {size: describe_size(size) for size in {bundle.size for bundle in bundles}}
    lines = []
    for bundle, result in zip(bundles, results, strict=True):
        if isinstance(result, CorruptPayloadError):
            subject = f"{bundle.name!r}, {bundle.bundle_id}," if bundle.name else bundle.bundle_id
            print(f"error: {subject} was damaged on a disk, and is not saved", file=sys.stderr)
            continue
        name = "already saved" if result is None else prefix + result
        line = f"{name}: {size_texts[bundle.size]} from {bundle.source} as {bundle.bundle_id}"
        if bundle.missing_ranges:
            ranges = ", ".join(f"{start}:{end}" for start, end in bundle.missing_ranges)
            line += f"; missing green bytes {ranges}"
        lines.append(f"{line}\n")
    print(typer.format_filename("".join(lines)), end="", flush=True)
    return len(bundles) - len(lines)


def describe_report(report: ExpiryReport) -> str:
    if report.may_be_forwarded:
        outcome = "a copy may have gone on, and may have been delivered"
    elif report.may_be_delivered:
        outcome = "this copy was not forwarded"
    else:
        outcome = "it was not delivered"
    event = "damaged" if report.is_corrupt else "expired"
    time = f"plan time {report.expiry_time:.0f} s"
    return f"{report.bundle_id}: {event} at {report.reporter}, {time}; {outcome}"


def collect_held_bundles(
    run_directory: Path, nodes: Iterable[int], directory: Path | None = None
) -> None:
    """Fetch the files of `nodes` that are missing or damaged in RUN/held, or print a warning.

    For stores that may be outdated or may change again, pass an empty `directory` to fetch them to.
    """
    if (run_directory / "nodes").exists():
        return
    # Only runs on hosts import the cluster package, which takes longer than a small transfer.
    from lighttime.cluster.launch.held_collection import fetch_held_bundles

    for problem in fetch_held_bundles(run_directory, nodes, directory):
        print(f"warning: {problem}", file=sys.stderr)
