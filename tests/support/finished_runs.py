"""Run directories of small in-process replays, for tests of reports and explanations."""

from dataclasses import replace
from itertools import chain

from lighttime.analysis.audit.run_directory import audit_run
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.metrics.recorded_outcome import measure_run
from lighttime.emulator.in_process import run_in_process
from lighttime.tuner.remedies.replay import list_candidate_changes
from tests.support.audit_cases import write_run_directory
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)


def create_run(directory, run_config):
    write_run_directory(directory, run_config, run_in_process(run_config))
    assert audit_run(directory).has_passed
    return FinishedRun(directory)


def get_block(page, title):
    """Return the first chart or table of `page` whose title starts with `title`."""
    blocks = (block for section in page.sections for block in section.blocks)
    return next(
        item for item in blocks if not isinstance(item, str) and item.title.startswith(title)
    )


def add_epoch(run_config):
    return replace(run_config, plan=replace(run_config.plan, has_epoch=True))


def make_lost_contact_run_config(names=("rover", "relay", "earth"), flow="images", lifetime=2000):
    """Return a replay in which bundles 0 to 4 arrive, and 5 to 9 are sent into a lost contact."""
    rover, relay, earth = names
    contacts = make_bidirectional_contacts(rover, relay, 0, 9000)
    for start, end in ((420, 480), (1500, 1600), (5000, 8000)):
        contacts += make_bidirectional_contacts(relay, earth, start, end, 1e6, 5)
    return make_run_config(
        contacts,
        [
            make_flow(
                rover, earth, name=flow, count=10, size=50_000, interval=100, lifetime=lifetime
            )
        ],
        faults=[make_fault(relay, earth, 1500, 1600)],
        storage={relay: 1_000_000},
        settings=["ltp.aggregation_time=0s"],
    )


def list_run_changes(run):
    return [*chain(*list_candidate_changes(run.run_config, measure_run(run)))]
