"""The tuner's output directory."""

from pathlib import Path
from typing import Final

import msgspec

from lighttime.analysis.report.page import render_page
from lighttime.plan.settings_file import format_settings
from lighttime.scenario.model import Scenario
from lighttime.scenario.writer import write_files
from lighttime.tuner.export.hdtn import export_hdtn
from lighttime.tuner.export.ion import export_ion
from lighttime.tuner.export.model import ExportModel
from lighttime.tuner.output.page import build_tuning_page
from lighttime.tuner.output.text import RELAXED_NAME, format_report, list_verdicts
from lighttime.tuner.result import TuningResult
from lighttime.tuner.search.targets import Target
from lighttime.tuner.trials.log import archive_outputs

SETTINGS_NAME: Final = "settings.toml"
REPORT_NAME: Final = "report.txt"
PAGE_NAME: Final = "report.html"
RESULT_NAME: Final = "tuning.json"
_EXPORTERS: Final = {"ion": export_ion, "hdtn": export_hdtn}
OUTPUT_NAMES: Final = (
    SETTINGS_NAME,
    RELAXED_NAME,
    REPORT_NAME,
    PAGE_NAME,
    RESULT_NAME,
    *_EXPORTERS,
)


def write_outputs(
    directory: Path, scenario: Scenario, target: Target, result: TuningResult
) -> None:
    archive_outputs(directory, OUTPUT_NAMES)
    header = "\n".join([f"Tuned for {scenario.name}.", *list_verdicts(result), *result.notes])
    if target in _EXPORTERS:
        export = _EXPORTERS[target](ExportModel(scenario.plan, result.settings))
        write_files(directory / target, export.files)
        result.notes.append(f"The export in {directory / target} loses:")
        result.notes += [f"- {loss}" for loss in export.losses]
        result.notes += [f"- Contact plan: {loss}." for loss in export.plan_losses]
    comments = {key: f"{reason}." for key, reason in result.reasons.items()}
    files = {
        SETTINGS_NAME: format_settings(result.settings, comments, header),
        REPORT_NAME: format_report(scenario.plan, result, is_detailed=True),
        PAGE_NAME: render_page(build_tuning_page(scenario, result)),
        RESULT_NAME: msgspec.json.encode(result).decode() + "\n",
    }
    if result.diagnosis and (relaxed := result.diagnosis.relaxed_settings):
        header = f"{SETTINGS_NAME} with lifetimes LONGER than {scenario.name} requires."
        files[RELAXED_NAME] = format_settings(relaxed, header=header)
    write_files(directory, files)
