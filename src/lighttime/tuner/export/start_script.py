"""The files with which `lighttime links --export` runs an export."""

import csv
import io
import shlex
from pathlib import Path
from typing import Final

from jinja2 import Environment, FileSystemLoader, StrictUndefined

from lighttime.plan.fragments import get_base_bundle_size
from lighttime.plan.settings_file import format_settings
from lighttime.tuner.export.model import FLOWS_NAME, ExportModel
from lighttime.tuner.export.ports import PORTS_NAME, PortsFile

OVERLAY_NAME: Final = "links"
SCRIPT_NAME: Final = "start.sh"
SETTINGS_NAME: Final = "settings.toml"
_MIN_RECEIVED_SIZE: Final = 10**7  # the default limit of HDTN's receiver


def parse_flow_rows(text: str) -> list[dict[str, str]]:
    return list(csv.DictReader(io.StringIO(text)))


def _format_variables(row: dict[str, str]) -> str:
    return " ".join(f"{key}={shlex.quote(value)}" for key, value in row.items() if key != "flow")


def build_overlay(
    model: ExportModel,
    files: dict[str, str],
    node_files: dict[str, str],
    ports_file: PortsFile,
    startup_seconds: int,
) -> dict[str, str]:
    """Return the directory that `links` copies over `files`. Its `node_files` use `ports_file`."""
    environment = Environment(
        loader=FileSystemLoader(Path(__file__).parent),
        undefined=StrictUndefined,
        trim_blocks=True,
        keep_trailing_newline=True,
    )
    rows = parse_flow_rows(files[FLOWS_NAME])
    script = environment.get_template(f"start_{ports_file.program}.sh.j2").render(
        startup_seconds=startup_seconds,
        max_received_size=max(_MIN_RECEIVED_SIZE, 2 * get_base_bundle_size(model.settings)),
        flows=[_format_variables(row) for row in rows],
        receivers={row["destination"]: _format_variables(row) for row in rows}.values(),
    )
    overlay = node_files | {
        SCRIPT_NAME: script,
        PORTS_NAME: ports_file.format_text(),
        SETTINGS_NAME: format_settings(model.settings),
    }
    return {f"{OVERLAY_NAME}/{name}": text for name, text in overlay.items()}
