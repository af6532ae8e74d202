"""An operator process, which gives random commands to the run and records their results."""

import sys
import time
from collections.abc import Callable
from pathlib import Path
from random import Random

import msgspec

import lighttime
from lighttime.scenario.commands import Command
from verification.history_check import records

MAX_PAUSE_S = 3.0
MAX_INTERVAL_S = 4.0
# In wall seconds at the initial speed.
OUTAGE_DELAY_S = 10.0
OUTAGE_DURATION_S = 2.0


class OperatorConfig(msgspec.Struct, frozen=True):
    run_directory: str
    output_path: str
    speed: float  # the run's initial and greatest one, on which the clients' wall times rely


class Operator:
    def __init__(self, config: OperatorConfig) -> None:
        self._config = config
        self._log = records.EventLog(Path(config.output_path))
        self._random = Random(f"{config.output_path} {len(self._log.recovered_events)}")
        self._directory = Path(config.run_directory)

    def give_commands(self) -> None:
        self._continue_run()  # after the pause of a killed predecessor
        while True:
            time.sleep(self._random.uniform(0, MAX_INTERVAL_S))
            actions = [self._pause_run, self._change_speed, self._apply_outage]
            self._random.choices(actions, [2, 2, 1])[0]()

    def restore_pace(self) -> None:
        speed = self._config.speed
        self._record_command("speed", lambda: lighttime.set_run_speed(self._directory, speed))
        self._continue_run()

    def _record_command(self, kind: str, give_command: Callable[[], Command]) -> str:
        """Return the error, or "" if the command was confirmed."""
        self._log.append_events(records.Commanding(kind, time.time(), time.monotonic()))
        try:
            event = records.Commanded(give_command(), time.monotonic())
        except (lighttime.InputError, lighttime.RunError, OSError) as error:
            is_refused = isinstance(error, lighttime.InputError)
            self._log.append_events(records.CommandFailed(is_refused, repr(error)))
            return repr(error)
        self._log.append_events(event)
        return ""

    def _continue_run(self) -> None:
        while error := self._record_command(
            "continue", lambda: lighttime.continue_run(self._directory)
        ):
            if "not paused" in error or "has ended" in error:
                return
            time.sleep(0.2)

    def _pause_run(self) -> None:
        self._record_command("pause", lambda: lighttime.pause_run(self._directory))
        time.sleep(self._random.uniform(0, MAX_PAUSE_S))
        self._continue_run()

    def _change_speed(self) -> None:
        speed = self._config.speed * self._random.uniform(0.3, 1)
        self._record_command("speed", lambda: lighttime.set_run_speed(self._directory, speed))

    def _apply_outage(self) -> None:
        def change_run() -> Command:
            run = lighttime.open_run(self._directory)
            plan, speed = run.replay.plan, self._config.speed
            link = self._random.randrange(len(plan.link_source))
            ends = (plan.link_source[link], plan.link_destination[link])
            start = round(run.get_status().plan_time_s + OUTAGE_DELAY_S * speed)
            outage = {
                "kind": "outage",
                "link": "<->".join(plan.nodes[node].name for node in ends),
                "start": start,
                "end": start + OUTAGE_DURATION_S * speed,
            }
            return lighttime.change_run(self._directory, {"faults": [outage]}).command

        self._record_command("apply", change_run)


if __name__ == "__main__":
    Operator(msgspec.json.decode(sys.argv[1], type=OperatorConfig)).give_commands()
