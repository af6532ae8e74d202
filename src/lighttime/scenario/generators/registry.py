"""The generators by name, and the files that `lighttime generate` writes."""

import importlib
import inspect
from typing import Final

from lighttime.plan.constants import MINUTE
from lighttime.plan.document import describe_unknown_name, raise_problems
from lighttime.plan.errors import InputError
from lighttime.plan.settings_file import format_settings
from lighttime.plan.units import format_duration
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
_OPTION_RANGES: Final = {
    "seed": (0, MAX_SEED),
    "nodes": (10, 10_000),
    "days": (0.01, 60),
    "light_time": (4 * MINUTE, 22 * MINUTE),
    "scale": (0.0001, 10),
}


def _format_option_value(option: str, value: float) -> str:
    if option == "light_time":
        return format_duration(int(value)).replace(" ", "")
    return str(value).removesuffix(".0")


def generate_files(name: str, options: dict[str, float]) -> tuple[Scenario, dict[str, str]]:
    """Run the generator `name`; return the scenario and the text of each file by file name."""
    if name not in _MODULES:
        raise InputError(describe_unknown_name("scenario", name, _MODULES))
    module = importlib.import_module(f"{__package__}.{_MODULES[name]}")
    generate = getattr(module, f"generate_{name.replace('-', '_')}")
    command = f"lighttime generate {name}"
    problems = []
    for option, value in options.items():
        flag = f"--{option.replace('_', '-')}"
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
