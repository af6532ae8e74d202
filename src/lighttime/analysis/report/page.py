"""The document model that all reports share, and its rendering as one offline HTML file.

Every string in the model is plain text, except those in a `Chart`'s figure, which pass through
`figures.escape_label`.
"""

import base64
import hashlib
from collections.abc import Sequence
from dataclasses import dataclass
from importlib.resources import files
from pathlib import Path
from typing import Any, Literal

import jinja2
import msgspec

from lighttime.analysis.report.page_files import PREAMBLE, is_page
from lighttime.analysis.text_table import TextTable
from lighttime.plan.errors import InputError
from lighttime.plan.file_system import write_output

Level = Literal["ok", "warning", "error", "neutral"]
JsonObject = dict[str, Any]


@dataclass(frozen=True)
class Chart:
    """A Plotly figure. The charts of a page that have `has_time_axis` zoom together."""

    title: str
    data: list[JsonObject]
    layout: JsonObject
    caption: str = ""
    is_half_width: bool = False
    has_time_axis: bool = False


@dataclass(frozen=True)
class NetworkView:
    """The input of network.js."""

    title: str
    network: JsonObject
    height: int
    caption: str


@dataclass(frozen=True)
class TimeAxis:
    """The unit of the times in a page's charts and network view, and the Unix time of time 0."""

    unit_ms: int
    epoch_ms: int | None


@dataclass(frozen=True)
class Listing:
    """Preformatted text, collapsed until its title is clicked."""

    title: str
    text: str


@dataclass(frozen=True)
class Section:
    title: str
    blocks: Sequence[Chart | NetworkView | TextTable | Listing | str]


@dataclass(frozen=True)
class Metric:
    label: str
    value: str
    detail: str = ""
    level: Level = "neutral"


@dataclass(frozen=True)
class Callout:
    """A finding below the verdict: its evidence, and a command or options to copy."""

    title: str
    impact: str
    evidence: Sequence[str]
    command: str = ""
    level: Level = "error"
    is_expanded: bool = True


@dataclass(frozen=True)
class Page:
    title: str
    subtitle: str
    verdict: str
    level: Level
    metrics: Sequence[Metric] = ()
    callouts: Sequence[Callout] = ()
    sections: Sequence[Section] = ()
    time_axis: TimeAxis | None = None
    bottleneck: str = ""


def _encode_json(value: object) -> str:
    """Return JSON that cannot terminate its script element."""
    return msgspec.json.encode(value).decode().replace("<", "\\u003c")


def render_page(page: Page) -> str:
    resources = files("lighttime.analysis.report")
    paths = [resources / name for name in ("tables.js", "charts.js", "network.js")]
    if any(isinstance(block, Chart) for section in page.sections for block in section.blocks):
        paths.insert(0, files("plotly") / "package_data" / "plotly.min.js")
    scripts = [path.read_text("utf-8") for path in paths]
    environment = jinja2.Environment(
        autoescape=True, undefined=jinja2.StrictUndefined, trim_blocks=True, lstrip_blocks=True
    )
    environment.filters["encode_json"] = _encode_json
    template = environment.from_string((resources / "page.html.j2").read_text("utf-8"))
    return PREAMBLE.decode() + template.render(
        page=page,
        style=(resources / "page.css").read_text("utf-8"),
        scripts=scripts,
        script_hashes=[
            base64.b64encode(hashlib.sha256(script.encode()).digest()).decode()
            for script in scripts
        ],
    )


def write_page(page: Page, path: Path) -> None:
    """Write `page` to `path`, which must not exist or must be an earlier report."""
    try:
        if path.exists() and not is_page(path):
            raise InputError(f"{path}: the file exists and is not a report; choose another path")
        path.parent.mkdir(parents=True, exist_ok=True)
        write_output(path, render_page(page).encode(errors="replace"))
    except OSError as error:
        raise InputError(f"{path}: cannot write the report: {error.strerror}") from error
