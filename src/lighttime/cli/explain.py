"""`lighttime explain`."""

from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from lighttime.cli.options import RunArgument
from lighttime.cli.remedies import (
    DEFAULT_BUDGET,
    FAULT_BUDGET_SHARE,
    BudgetOption,
    find_remedies,
    parse_budget,
)
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError

if TYPE_CHECKING:
    from lighttime.analysis.explain.bundle import Explanation
    from lighttime.analysis.finished_run import FinishedRun


def _explain_live_bundle(
    run_directory: Path, bundle_id: str, fragment: int | None
) -> "Explanation":
    from lighttime.analysis.explain.live import LiveRun, explain_live_bundle
    from lighttime.analysis.explain.trace import find_streams
    from lighttime.cluster.launch.status import get_run_status
    from lighttime.cluster.local.host_state import HostState
    from lighttime.cluster.manifest import read_manifest

    state = HostState(run_directory, read_manifest(run_directory).layout.run_id)
    now = round(get_run_status(run_directory).plan_time_s * SECOND)
    run = LiveRun(run_directory, now, state.get_store_directory)
    if find_streams(run.plan, bundle_id):
        raise InputError(f"the run has not ended; name one bundle, such as {bundle_id + ':0'!r}")
    return explain_live_bundle(run, bundle_id, fragment)


def _explain_finished_bundle(
    run: "FinishedRun", bundle_id: str, fragment: int | None, seconds: float
) -> "Explanation":
    from lighttime.analysis.explain.bundle import explain_bundle
    from lighttime.analysis.explain.remedies import describe_remedies

    result = explain_bundle(run, bundle_id, fragment, FAULT_BUDGET_SHARE * seconds)
    if result.cause is None:
        return result
    lines = describe_remedies(run, find_remedies(run, seconds), result.cause.remedies)
    return replace(result, cause=replace(result.cause, remedies=lines))


def explain_command(
    run_directory: RunArgument,
    bundle_id: Annotated[
        str | None,
        typer.Argument(
            metavar="[BUNDLE|FLOW]",
            help="FLOW:SEQUENCE, an id from `lighttime send`, a submission's name, or a flow.",
        ),
    ] = None,
    expired: Annotated[bool, typer.Option("--expired", help="List expired bundles.")] = False,
    held: Annotated[bool, typer.Option("--held", help="List bundles held at the end.")] = False,
    refused: Annotated[bool, typer.Option("--refused", help="List refused bundles.")] = False,
    late: Annotated[
        bool, typer.Option("--late", help="List bundles that missed their deadline, with causes.")
    ] = False,
    limit: Annotated[
        int | None,
        typer.Option(min=0, help="Rows to list (default: 40, or 10 for a flow); 0 lists all."),
    ] = None,
    fragment: Annotated[
        int | None,
        typer.Option(min=0, help="The fragment of BUNDLE to follow, from 1; 0 lists all."),
    ] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Explain BUNDLE as JSON.")] = False,
    budget: BudgetOption = DEFAULT_BUDGET,
) -> None:
    """Show a bundle's history or a flow's slowest deliveries, or list undelivered or late ones."""
    from lighttime.analysis.explain.trace import find_streams
    from lighttime.analysis.explain.undelivered import tabulate_undelivered
    from lighttime.analysis.finished_run import FinishedRun
    from lighttime.analysis.metrics.outcomes import Outcome
    from lighttime.analysis.summary import SUMMARY_FILE_NAME
    from lighttime.cluster.manifest import MANIFEST_NAME

    outcomes = [Outcome.EXPIRED, Outcome.REPORT_PENDING] * expired
    outcomes += [Outcome.HELD] * held + [Outcome.REFUSED] * refused
    if bundle_id is not None and outcomes:
        raise InputError("--expired, --held and --refused list bundles; omit them or BUNDLE")
    if late and (bundle_id is not None or outcomes):
        raise InputError("--late lists the late bundles; omit BUNDLE, --expired, --held, --refused")
    if bundle_id is None and as_json:
        raise InputError("--json needs a BUNDLE; summary.json has the undelivered totals")
    if bundle_id is None and fragment is not None:
        raise InputError("--fragment needs a BUNDLE")
    seconds = parse_budget(budget)
    if bundle_id is None:
        row_count = 40 if limit is None else limit
        (run := FinishedRun(run_directory)).require_evidence()
        if late:
            from lighttime.analysis.explain.late import explain_late

            print(explain_late(run, row_count, FAULT_BUDGET_SHARE * seconds))
            return
        table = tabulate_undelivered(run, outcomes or list(Outcome), row_count)
        absence = "No bundle has that outcome." if outcomes else "No bundle is undelivered."
        print(table.format_text() if table.rows else absence)
        return
    if (run_directory / MANIFEST_NAME).exists() and not (
        run_directory / SUMMARY_FILE_NAME
    ).exists():
        result = _explain_live_bundle(run_directory, bundle_id, fragment)
    elif streams := find_streams((run := FinishedRun(run_directory)).plan, bundle_id):
        from lighttime.analysis.explain.flow import explain_flow

        if as_json or fragment is not None:
            raise InputError(
                "--json and --fragment need a BUNDLE; `lighttime report --submissions` writes a "
                "flow's rows as data"
            )
        run.require_evidence()
        print(explain_flow(run, bundle_id, streams, 10 if limit is None else limit))
        return
    else:
        result = _explain_finished_bundle(run, bundle_id, fragment, seconds)
    print(msgspec.json.encode(result).decode() if as_json else result.format_text())
