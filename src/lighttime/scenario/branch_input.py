"""The plan time and the seeds with which `whatif` and `passes` branch."""

from lighttime.plan.errors import InputError
from lighttime.scenario.branches import require_later_time
from lighttime.scenario.formats.times import describe_plan_time, parse_plan_time
from lighttime.scenario.model import MAX_SEED, Scenario


def parse_branch_time(scenario: Scenario, text: object) -> int:
    """Return the plan time of `--at`: a duration since the scenario's start, or a date.

    For None, it is the time of the scenario's branch, or else 0.
    """
    plan, branch = scenario.plan, scenario.branch
    if text is None:
        if scenario.scripted_changes and not branch:
            time_text = describe_plan_time(plan, scenario.scripted_changes[-1].time)
            raise InputError(f"the scenario has a change at {time_text}; give a later --at")
        return branch.time if branch else 0
    try:
        time = parse_plan_time(str(text), plan.start_unix_time if plan.has_epoch else None)
        require_later_time(scenario, time)
    except InputError as error:
        raise InputError(f"--at {text}: {error}") from error
    if not 0 <= time < plan.end:
        end = describe_plan_time(plan, plan.end)
        raise InputError(f"--at {text}: expected a time before the plan's end at {end}")
    if branch and branch.time != time:
        raise InputError(
            f"--at {text}: the scenario has a [branch] at {describe_plan_time(plan, branch.time)}, "
            "and can have only one; omit --at"
        )
    return time


def list_sample_seeds(scenario: Scenario, count: int, first_index: int = 0) -> list[int]:
    """Return the seeds that follow that of the past, which would repeat the scenario's future."""
    past_seed = scenario.branch.past_seed if scenario.branch else scenario.seed
    return [(past_seed + 1 + first_index + index) & MAX_SEED for index in range(count)]
