"""Recognizes the files of reports, and renames those that the evidence no longer supports."""

import itertools
from collections.abc import Iterable
from pathlib import Path
from typing import Final

from lighttime.analysis.finished_run import FinishedRun
from lighttime.plan.errors import InputError

REPORT_NAME: Final = "report.html"
PREAMBLE: Final = b"<!DOCTYPE html>\n<!-- lighttime report -->\n"


def is_page(path: Path) -> bool:
    """Return whether the existing file at `path` is a report, or the start of one."""
    with path.open("rb") as file:
        return PREAMBLE.startswith(file.read(len(PREAMBLE)))


def archive_page(path: Path) -> str:
    """Rename the report at `path`, which may be irreproducible. Return a notice, or "" if none."""
    try:
        if not (path.is_file() and is_page(path)):
            return ""
        copies = (path.with_stem(f"{path.stem}.outdated-{index}") for index in itertools.count(1))
        copy = path.rename(next(copy for copy in copies if not copy.exists()))
    except OSError as error:
        return f"{path} is outdated, and cannot be renamed: {error.strerror}"
    return f"{path} is outdated, and was renamed to {copy.name}"


def verify_ledgers(runs: Iterable[FinishedRun], page_path: Path | None) -> None:
    """Archive `page_path` and raise `InputError` if a ledger was damaged after its audit."""
    try:
        for run in runs:
            _ = run.ledger
    except InputError as error:
        notice = archive_page(page_path) if page_path else ""
        raise InputError(*error.problems, *filter(None, [notice])) from error
