"""The generators by name, and the files that `lighttime generate` writes."""

import importlib
import inspect
from pathlib import Path
from typing import Final

from lighttime.plan.constants import MINUTE
from lighttime.plan.document import describe_unknown_name, raise_problems
from lighttime.plan.errors import InputError
from lighttime.plan.settings_file import format_settings
from lighttime.plan.units import format_duration
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.model import MAX_SEED, Scenario
from lighttime.scenario.writer import format_scenario

NAIVE_SETTINGS_FILE_NAME: Final = "naive-settings.toml"
# The module that defines `generate_NAME` and, for a failure, `NAIVE_SETTINGS[NAME]`.
_MODULES: Final = {
    "halcyon": "halcyon",
    "stress": "stress",
    "relay-overflow": "failures",
    "timer-storm": "failures",
    "short-contact": "failures",
}
_EXAMPLE_DIRECTORY: Final = Path(__file__).with_name("relay")  # copied, with its comments
_OPTION_RANGES: Final = {
    "seed": (0, MAX_SEED),
    "nodes": (10, 10_000),
    "days": (0.01, 60),
    "light_time": (4 * MINUTE, 22 * MINUTE),
    "scale": (0.0001, 10),
}


def _format_flag(option: str) -> str:
    return f"--{option.replace('_', '-')}"


def _format_option_value(option: str, value: float) -> str:
    if option == "light_time":
        return format_duration(int(value)).replace(" ", "")
    return str(value).removesuffix(".0")


def _read_example(options: dict[str, float]) -> tuple[Scenario, dict[str, str]]:
    raise_problems(
        [
            f"{_format_flag(option)} does not apply to {_EXAMPLE_DIRECTORY.name}"
            for option in options
        ]
    )
    files = {path.name: path.read_text("utf-8") for path in _EXAMPLE_DIRECTORY.iterdir()}
    return load_scenario(_EXAMPLE_DIRECTORY), files


def generate_files(name: str, options: dict[str, float]) -> tuple[Scenario, dict[str, str]]:
    """Run the generator `name`; return the scenario and the text of each file by file name."""
    if name == _EXAMPLE_DIRECTORY.name:
        return _read_example(options)
    if name not in _MODULES:
        names = [_EXAMPLE_DIRECTORY.name, *_MODULES]
        raise InputError(describe_unknown_name("scenario", name, names))
    options = {"seed": 0} | options
    module = importlib.import_module(f"{__package__}.{_MODULES[name]}")
    generate = getattr(module, f"generate_{name.replace('-', '_')}")
    command = f"lighttime generate {name}"
    problems = []
    for option, value in options.items():
        flag = _format_flag(option)
        command += f" {flag} {_format_option_value(option, value)}"
        low, high = _OPTION_RANGES[option]
        if option not in inspect.signature(generate).parameters:
            problems.append(f"{flag} does not apply to {name}")
        elif not low <= value <= high:
            limits = " to ".join(_format_option_value(option, limit) for limit in (low, high))
            problems.append(f"{flag} must be from {limits}")
    raise_problems(problems)
    scenario = generate(**options)
    files = format_scenario(scenario, f"Written by `{command}`.")
    if naive_settings := getattr(module, "NAIVE_SETTINGS", {}).get(name):
        header = f"Settings under which the {name} failure occurs; pass them with --settings."
        files[NAIVE_SETTINGS_FILE_NAME] = format_settings(naive_settings, header=header)
    return scenario, files
