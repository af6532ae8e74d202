"""The tuner's output directory."""

import shutil
from dataclasses import replace
from pathlib import Path
from typing import Final

import msgspec

from lighttime.analysis.formatting import format_time, join_names
from lighttime.analysis.report.page import render_page
from lighttime.analysis.text_table import escape_controls
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import format_settings, load_settings
from lighttime.replay.log import archive_outputs, is_input_directory
from lighttime.scenario.changed_files import (
    REQUEST_NAME,
    format_changed_scenario,
    list_request_lines,
)
from lighttime.scenario.changes import change_settings
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import resolve_plan
from lighttime.scenario.unavailable_time import get_present
from lighttime.scenario.writer import write_files
from lighttime.tuner.confirmation import CONFIRMATION_NAME, PENDING_NAME
from lighttime.tuner.export.hdtn import export_hdtn
from lighttime.tuner.export.ion import export_ion
from lighttime.tuner.export.model import ExportModel
from lighttime.tuner.export.restrictions import restrict_scenario
from lighttime.tuner.output.page import build_tuning_page
from lighttime.tuner.output.text import (
    RELAXED_NAME,
    SIZED_NAME,
    describe_scope,
    describe_sizing,
    format_report,
    list_verdicts,
)
from lighttime.tuner.remedies.diagnosis import Diagnosis
from lighttime.tuner.remedies.later_settings import list_later_settings
from lighttime.tuner.remedies.sizes import Remedy
from lighttime.tuner.result import TuningResult
from lighttime.tuner.search.targets import TARGET_MODELS, Target

SETTINGS_NAME: Final = "settings.toml"
REMEDIES_NAME: Final = "remedies"
REPORT_NAME: Final = "report.txt"
PAGE_NAME: Final = "report.html"
RESULT_NAME: Final = "tuning.json"
SCOPE_NAME: Final = "duration.txt"  # in an export
_EXPORTERS: Final = {"ion": export_ion, "hdtn": export_hdtn}
OUTPUT_NAMES: Final = (
    SETTINGS_NAME,
    SIZED_NAME,
    RELAXED_NAME,
    REMEDIES_NAME,
    CONFIRMATION_NAME,
    REPORT_NAME,
    PAGE_NAME,
    RESULT_NAME,
    *_EXPORTERS,
)


def _format_remedy(scenario: Scenario, settings: Settings, remedy: Remedy) -> dict[str, str]:
    lines = list_request_lines(scenario, settings, remedy.changes)
    if settings != scenario.settings:
        lines.append(f"# Start from the settings in ../../{SETTINGS_NAME}.")
    settings = change_settings(settings, remedy.changes)
    files = format_changed_scenario(scenario, settings, remedy.changes, remedy.describe_result())
    return files | {REQUEST_NAME: "".join(f"{escape_controls(line)}\n" for line in lines)}


def _rename_input_remedy(directory: Path, scenario: Scenario, diagnosis: Diagnosis) -> None:
    """Give another name to the remedy that would replace the files of `scenario`."""
    for index, remedy in enumerate(diagnosis.requests):
        name = f"{REMEDIES_NAME}/{remedy.name}"
        if is_input_directory(scenario, directory / name):
            diagnosis.requests[index] = replace(remedy, name=f"{remedy.name}-2")
            diagnosis.lines = [line.replace(f"{name}.", f"{name}-2.") for line in diagnosis.lines]


def _replace_confirmation(directory: Path, scenario: Scenario, result: TuningResult) -> None:
    """Archive the earlier outputs, and give the result's run its final name."""
    path = directory / CONFIRMATION_NAME
    run_directory = Path(result.confirmation.run_directory) if result.confirmation else None
    archive_outputs(
        directory, [name for name in OUTPUT_NAMES if directory / name != run_directory], scenario
    )
    if result.confirmation and run_directory:
        result.confirmation = replace(
            result.confirmation, run_directory=str(run_directory.rename(path))
        )
    shutil.rmtree(directory / PENDING_NAME, ignore_errors=True)  # a run of other settings


def _build_export_model(
    scenario: Scenario, uncut: Scenario, target: Target, result: TuningResult
) -> ExportModel:
    """An export is for all traffic of `uncut`, with the priorities of the trials of `scenario`."""
    settings = load_settings(assignments=result.export_assignments, base=result.settings)
    replayed, whole = (
        restrict_scenario(replace(item, settings=settings), TARGET_MODELS[target].has_priorities)
        for item in (scenario, uncut)
    )
    priorities = {flow.name: flow.priority for flow in replayed.plan.flows}
    plan = resolve_plan(whole.plan, whole.settings)
    flows = [
        msgspec.structs.replace(flow, priority=priorities.get(flow.name, flow.priority))
        for flow in plan.flows
    ]
    return ExportModel(uncut.plan, settings, replace(plan, flows=flows))


def write_outputs(
    directory: Path, scenario: Scenario, target: Target, result: TuningResult, uncut: Scenario
) -> None:
    """`uncut` is `scenario` with the traffic after `--duration` too."""
    _replace_confirmation(directory, scenario, result)
    if result.diagnosis:
        _rename_input_remedy(directory, scenario, result.diagnosis)
    if (present := get_present(scenario)) and (result.changes or result.sizing):
        result.notes.append(
            "The settings files hold from the plan's start, so they also change the time before "
            f"the [branch] at {format_time(scenario.plan, present)}. Test a later change with "
            "lighttime whatif."
        )
    header = "\n".join([f"Tuned for {scenario.name}.", *list_verdicts(result), *result.notes])
    scope = describe_scope(result)
    if target in _EXPORTERS:
        export = _EXPORTERS[target](_build_export_model(scenario, uncut, target, result))
        scope_files = {SCOPE_NAME: "\n".join([*scope, ""])} if scope else {}
        write_files(directory / target, export.files | scope_files)
        result.notes.append(f"The export in {directory / target} loses:")
        result.notes += [f"- {loss}" for loss in export.losses]
        if later_settings := list_later_settings(scenario):
            result.notes.append(
                f"- Later settings: {join_names(later_settings)}. The export and its trials keep "
                "the first settings to the plan's end."
            )
        if result.export_assignments:
            result.notes.append(
                "- Unlimited storage, although --fix pins it: the export has "
                f"{join_names(result.export_assignments)}."
            )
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
        files[RELAXED_NAME] = format_settings(relaxed, header="\n".join([header, *scope]))
    if sizing := result.sizing:
        comments |= {limit.key: f"{limit.reason}." for limit in sizing.limits}
        header = "\n".join([f"Sized for {scenario.name}.", *scope, *describe_sizing(result)])
        files[SIZED_NAME] = format_settings(sizing.settings, comments, header)
    for remedy in result.diagnosis.requests if result.diagnosis else ():
        texts = _format_remedy(scenario, result.settings, remedy)
        texts[REQUEST_NAME] += "".join(f"# {line}\n" for line in scope)
        files |= {f"{REMEDIES_NAME}/{remedy.name}/{name}": text for name, text in texts.items()}
    write_files(directory, files)
