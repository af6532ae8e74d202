"""Checks schedules, and shrinks those that violate a promise."""

from typing import NamedTuple

from verification.replica_model.audits import check_detection
from verification.replica_model.liveness import check_recovery
from verification.replica_model.oracle import ViolationError
from verification.replica_model.schedules import SETTLING_STEP_COUNT, FaultSequence
from verification.replica_model.simulation import Simulation


class Result(NamedTuple):
    outcome: str  # a kind of violation, or a result of `check_recovery` or `check_detection`
    is_violation: bool
    operation_count: int
    trace: str


def check_schedule(schedule: FaultSequence) -> Result:
    simulation = Simulation(schedule.configuration)
    is_violation = False
    oracle, seed = simulation.oracle, schedule.actions[0].seed
    try:
        for action in schedule.actions:
            simulation.apply_action(action)
        if not oracle.rollback:
            outcome = text = check_recovery(simulation, seed)
        if oracle.rollback:
            outcome = check_detection(simulation, seed)
            text = f"{outcome}: {oracle.rollback}"
    except ViolationError as error:
        outcome, text, is_violation = str(error).partition(":")[0], str(error), True
    trace = "\n".join([repr(schedule.configuration), *simulation.cluster.trace, text])
    return Result(outcome, is_violation, len(simulation.oracle.confirmed), trace)


def shrink_schedule(schedule: FaultSequence) -> FaultSequence:
    """Return a schedule with the same outcome, from which no action can be removed."""
    outcome = check_schedule(schedule).outcome
    configuration, actions = schedule
    candidates = [
        FaultSequence(configuration, [*actions[:index], *actions[index + 1 :]])
        for index in reversed(range(1, len(actions)))
    ]
    candidates += [
        FaultSequence(configuration._replace(**{name: False}), actions)
        for name in ("is_lossy", "is_detached", "is_directory_local")
        if getattr(configuration, name)
    ]
    for index, action in enumerate(actions):
        if action.step_count != SETTLING_STEP_COUNT:
            settled = action._replace(step_count=SETTLING_STEP_COUNT)
            candidates.append(
                FaultSequence(configuration, [*actions[:index], settled, *actions[index + 1 :]])
            )
    for candidate in candidates:
        if check_schedule(candidate).outcome == outcome:
            return shrink_schedule(candidate)
    return schedule
