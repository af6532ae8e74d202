"""The results of pilot runs on disk, which give a repeated command the same model."""

from dataclasses import replace
from pathlib import Path
from typing import Final

import msgspec
import numpy as np

from lighttime.plan.model import ContactTable
from lighttime.replay.log import TrialLog
from lighttime.replay.samples import SampleModel
from lighttime.replay.worker import Trial
from lighttime.scenario.model import Scenario
from lighttime.scenario.writer import write_files
from lighttime.tuner.learning.corrections import Findings, learn_from_runs
from lighttime.tuner.learning.runs import measure_pilot_run

PILOTS_NAME: Final = "pilots"


class _Entry(msgspec.Struct):
    """The measured columns of the planned contacts, and the findings."""

    delay: list[int]
    rate: list[int]
    loss: list[float]
    findings: Findings


class PilotCache:
    """The pilot run of `scenario`. Like a trial, it is keyed by its input and by the code."""

    def __init__(self, directory: Path, scenario: Scenario) -> None:
        self._directory, self._scenario = directory / PILOTS_NAME, scenario
        self._unsaved_files: dict[str, str] = {}

    def _compute_file_name(self) -> str:
        model = SampleModel(self._scenario)
        trial = Trial(self._scenario.settings, model.own_sample)
        return f"{TrialLog(None, model).compute_key(trial)}.json"

    def load_or_measure(self, seconds: float) -> tuple[ContactTable, Findings]:
        """Return the measured contacts. Raise `OutOfTimeError` if a new run exceeds `seconds`."""
        scenario, name = self._scenario, self._compute_file_name()
        try:
            entry = msgspec.json.decode((self._directory / name).read_bytes(), type=_Entry)
        except (OSError, msgspec.DecodeError):
            run = measure_pilot_run(scenario, seconds)
            model, findings = learn_from_runs(scenario, [run], measures_faults=True)
            table = model.corrected_plan.contacts
            entry = _Entry(table.delay.tolist(), table.rate.tolist(), table.loss.tolist(), findings)
            self._unsaved_files[name] = msgspec.json.encode(entry).decode()
        contacts = replace(
            scenario.plan.contacts,
            delay=np.array(entry.delay, np.int64),
            rate=np.array(entry.rate, np.int64),
            loss=np.array(entry.loss, np.float64),
        )
        return contacts, entry.findings

    def save_result(self) -> None:
        """Store a new result, if there is one. The caller must hold the directory's lock."""
        write_files(self._directory, self._unsaved_files, overwrite=True)
