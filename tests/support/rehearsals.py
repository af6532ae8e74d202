"""Rehearsals without processes or a clock: a run directory, and commands at given plan times."""

import msgspec

from lighttime.emulator.in_process import Simulation
from lighttime.emulator.live_changes import build_apply_command
from lighttime.scenario.changed_input import load_current_input
from lighttime.scenario.commands import COMMAND_LOG_PATH, CommandLog, read_commands
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config_files import save_run_config

_UNITS = {"at": "ns", "start": "ns", "end": "ns", "duration": "ns", "delay": "ns", "rate": "bit/s"}


def convert_change(plan, change):
    """Return the keys of a file of `lighttime control RUN apply`."""

    def convert_row(values):
        return {
            key: f"{value} {_UNITS[key]}" if key in _UNITS else value
            for key, value in values.items()
            if value is not None
        }

    def convert_tables(tables):
        return [convert_row(msgspec.structs.asdict(table)) for table in tables]

    contacts = [
        convert_row({key: getattr(row, key) for key in ("start", "end", "rate", "delay")})
        | {key: plan.nodes[getattr(row, key)].name for key in ("source", "destination")}
        for row in change.new_contacts
    ]
    return {
        "add_contacts": contacts or None,
        "cancel": convert_tables(change.cancellations),
        "faults": convert_tables(change.faults),
        "products": convert_tables(change.products),
        "settings": list(change.assignments),
    }


def write_commands(directory, commands):
    path = directory / COMMAND_LOG_PATH
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(msgspec.json.encode(CommandLog(tuple(commands))))


class Rehearsal:
    """Its nodes run up to the load limit of each command before they load its change."""

    def __init__(self, directory, scenario, **options):
        self.directory = directory
        self.run_config = build_run_config(scenario, payload_mode="virtual", **options)
        save_run_config(self.run_config, directory / "input")
        self.simulation = Simulation(self.run_config)
        self.time = 0

    def apply_change(self, source, at=None):
        commands = read_commands(self.directory)
        command, self.warnings = build_apply_command(
            self.directory, commands, source, self.time, at
        )
        assert self.time <= command.load_limit < command.time
        write_commands(self.directory, [*commands, command])
        self.run_config = load_current_input(self.directory)
        return command

    def load_change(self, time):
        self.time = time
        self.simulation.run_until(time)
        self.simulation.load_timeline(self.run_config)

    def finish_run(self):
        self.simulation.run_until(self.run_config.plan.end)
        return self.simulation.close()
