"""Finished trials on disk. Samples are seeded, so repeating a command over this log resumes it."""

import contextlib
import fcntl
from collections.abc import Iterable, Iterator
from dataclasses import replace
from itertools import chain, count
from pathlib import Path
from typing import Final

import msgspec

from lighttime.plan.errors import InputError
from lighttime.plan.settings_file import load_settings
from lighttime.replay.digests import (
    compute_context_digest,
    compute_digest,
    compute_plugin_digest,
    remove_locations,
)
from lighttime.replay.samples import SampleModel
from lighttime.replay.simulation import TrialResult
from lighttime.replay.worker import Trial
from lighttime.scenario.model import Scenario

FORMAT_VERSION: Final = 3
TRIAL_LOG_NAME: Final = "trials.jsonl"


class _Entry(msgspec.Struct):
    format_version: int
    key: str
    result: TrialResult


class TrialLog:
    """Without a `directory`, the results are kept only in memory."""

    def __init__(self, directory: Path | None, model: SampleModel) -> None:
        self.path = directory / TRIAL_LOG_NAME if directory else None
        scenario = remove_locations(model.scenario)
        self._context = compute_context_digest(replace(model, scenario=scenario))
        self._branch_changes = [branch.change for branch in scenario.list_branches()]
        self.results: dict[str, TrialResult] = {}
        if self.path and self.path.exists():
            for line in self.path.read_bytes().splitlines():
                with contextlib.suppress(msgspec.DecodeError):  # a torn entry's trial is repeated
                    entry = msgspec.json.decode(line, type=_Entry)
                    if entry.format_version == FORMAT_VERSION and not entry.result.error:
                        self.results[entry.key] = entry.result
        self.loaded_keys = frozenset(self.results)

    def compute_key(self, trial: Trial) -> str:
        plugins = compute_plugin_digest(trial.settings)
        for change in (*self._branch_changes, *trial.plan_changes):
            if change.time and change.assignments:
                settings = load_settings(assignments=change.assignments, base=trial.settings)
                plugins += compute_plugin_digest(settings)
        return compute_digest((self._context, plugins, trial))

    def append_result(self, key: str, result: TrialResult) -> None:
        self.results[key] = result
        if self.path:
            with self.path.open("ab") as file:
                file.write(msgspec.json.encode(_Entry(FORMAT_VERSION, key, result)) + b"\n")


def find_unused_path(path: Path) -> Path:
    """Return `path` or, if it exists, the first free one of `path-2`, `path-3` and so on."""
    paths = chain([path], (Path(f"{path}-{index}") for index in count(2)))
    return next(candidate for candidate in paths if not candidate.exists())


def is_input_directory(scenario: Scenario, path: Path) -> bool:
    """Return whether `scenario` was loaded from `path`, or from within it."""
    return bool(scenario.source_path) and Path(scenario.source_path).is_relative_to(path.resolve())


def check_scenario_path(scenario: Scenario, directory: Path, output_names: Iterable[str]) -> None:
    """Raise `InputError` if one of the outputs would replace the files of `scenario`."""
    for name in output_names:
        if is_input_directory(scenario, directory / name):
            raise InputError(
                f"{scenario.source_path}: this input would be replaced with {directory / name}; "
                "choose another --out"
            )


@contextlib.contextmanager
def lock_output_directory(
    directory: Path, command: str, output_names: Iterable[str]
) -> Iterator[None]:
    """Create or reopen `directory`, and lock it against a second `command`."""
    with contextlib.ExitStack() as resources:
        try:
            existing = [directory / name for name in output_names if (directory / name).exists()]
            if existing and not (directory / TRIAL_LOG_NAME).exists():
                raise InputError(
                    f"{existing[0]}: exists and was not written by lighttime {command}"
                )
            directory.mkdir(parents=True, exist_ok=True)
            log = resources.enter_context((directory / TRIAL_LOG_NAME).open("ab"))
            fcntl.flock(log, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise InputError(f"{directory}: another lighttime {command} is using it") from error
        except OSError as error:
            raise InputError(f"{directory}: cannot write here: {error.strerror}") from error
        yield


def archive_outputs(
    directory: Path, output_names: Iterable[str], scenario: Scenario | None = None
) -> None:
    """Move earlier outputs, which the user may have edited, to a new subdirectory.

    The subdirectory of an output that has the input `scenario` stays.
    """
    previous_directory = find_unused_path(directory / "previous")
    for path in filter(Path.exists, (directory / name for name in output_names)):
        paths = [path]
        if scenario and is_input_directory(scenario, path):
            paths = [item for item in path.iterdir() if not is_input_directory(scenario, item)]
        for item in paths:
            target = previous_directory / item.relative_to(directory)
            target.parent.mkdir(parents=True, exist_ok=True)
            item.rename(target)
