"""The `Outcome` of a finished run, from its ledger."""

from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.trial.meter import OutcomeMeter
from lighttime.analysis.trial.outcome import Outcome
from lighttime.ledger.columns import LedgerError
from lighttime.ledger.row_reader import read_rows
from lighttime.plan.errors import InputError


def measure_run(run: FinishedRun) -> Outcome:
    meter = OutcomeMeter(run.run_config)
    try:
        for node in run.ledger.nodes:
            for rows in read_rows(run.directory / "ledger", node):
                meter.add_rows([*[b""] * node, rows.tobytes()])
    except LedgerError as error:
        raise InputError(str(error)) from error
    return meter.build_outcome()
