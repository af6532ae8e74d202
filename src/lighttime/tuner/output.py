"""The tuner's output directory."""

import contextlib
import fcntl
from collections.abc import Iterator
from itertools import chain, count
from pathlib import Path
from typing import Final

import msgspec

from lighttime.analysis.report.page import render_page
from lighttime.plan.errors import InputError
from lighttime.plan.settings_file import format_settings
from lighttime.scenario.model import Scenario
from lighttime.scenario.writer import write_files
from lighttime.tuner.export.hdtn import export_hdtn
from lighttime.tuner.export.ion import export_ion
from lighttime.tuner.export.model import ExportModel
from lighttime.tuner.report import format_report, list_verdicts
from lighttime.tuner.report_page import build_tuning_page
from lighttime.tuner.result import TuningResult
from lighttime.tuner.space import Target

TRIAL_LOG_NAME: Final = "trials.jsonl"
SETTINGS_NAME: Final = "settings.toml"
REPORT_NAME: Final = "report.txt"
PAGE_NAME: Final = "report.html"
RESULT_NAME: Final = "tuning.json"
_EXPORTERS: Final = {"ion": export_ion, "hdtn": export_hdtn}


def find_unused_path(path: Path) -> Path:
    """Return `path` or, if it exists, the first free one of `path-2`, `path-3` and so on."""
    paths = chain([path], (Path(f"{path}-{index}") for index in count(2)))
    return next(candidate for candidate in paths if not candidate.exists())


def _list_existing_outputs(directory: Path) -> list[Path]:
    names = SETTINGS_NAME, REPORT_NAME, PAGE_NAME, RESULT_NAME, *_EXPORTERS
    return [directory / name for name in names if (directory / name).exists()]


@contextlib.contextmanager
def claim_directory(directory: Path) -> Iterator[None]:
    """Create or reopen `directory`, and lock it against a second tuner."""
    with contextlib.ExitStack() as resources:
        try:
            existing = _list_existing_outputs(directory)
            if existing and not (directory / TRIAL_LOG_NAME).exists():
                raise InputError(f"{existing[0]}: exists and was not written by lighttime tune")
            directory.mkdir(parents=True, exist_ok=True)
            log = resources.enter_context((directory / TRIAL_LOG_NAME).open("ab"))
            fcntl.flock(log, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise InputError(f"{directory}: another lighttime tune is using it") from error
        except OSError as error:
            raise InputError(f"{directory}: cannot write here: {error.strerror}") from error
        yield


def write_outputs(
    directory: Path, scenario: Scenario, target: Target, result: TuningResult
) -> None:
    """Write the result files. Earlier ones, which the user may have edited, are moved aside."""
    previous_directory = find_unused_path(directory / "previous")
    for path in _list_existing_outputs(directory):
        previous_directory.mkdir(exist_ok=True)
        path.rename(previous_directory / path.name)
    header = "\n".join([f"Tuned for {scenario.name}.", *list_verdicts(result), *result.notes])
    if target in _EXPORTERS:
        export = _EXPORTERS[target](ExportModel(scenario.plan, result.settings))
        write_files(directory / target, export.files)
        result.notes.append(f"The export in {directory / target} loses:")
        result.notes += [f"- {loss}" for loss in export.losses]
        result.notes += [f"- Contact plan: {loss}." for loss in export.plan_losses]
    comments = dict(result.reasons)
    for key, safe_range in result.safe_ranges.items():
        comments[key] = f"{comments.get(key, '')}\nSafe: {safe_range}."
    files = {
        SETTINGS_NAME: format_settings(result.settings, comments, header),
        REPORT_NAME: format_report(scenario.plan, scenario.settings, result, is_detailed=True),
        PAGE_NAME: render_page(build_tuning_page(scenario, result)),
        RESULT_NAME: msgspec.json.encode(result).decode() + "\n",
    }
    write_files(directory, files)
