"""`explain --late` names the cause of each late bundle."""

import pytest

from tests.report.test_shown_causes import create_network_run
from tests.support.commands import capture_command
from tests.support.scenarios import make_bidirectional_contacts, make_fault, make_flow

CONTACTS = [
    *make_bidirectional_contacts("a", "b", 0, 100, 1e6, 10),
    *make_bidirectional_contacts("a", "b", 2000, 4000, 1e6, 10),
]


@pytest.fixture(scope="module")
def late_run(tmp_path_factory):
    options = {"lifetime": 5000, "deadline": 1000}
    flows = [
        make_flow("a", "b", name="unlucky", count=2, **options),
        make_flow("a", "b", name="impossible", start=200, **options),
        make_flow("a", "b", name="timely", start=1900, **options),
        make_flow("a", "b", name="expiring", start=300, lifetime=50),
    ]
    faults = [make_fault("a", "b", 0, 100)]
    return create_network_run(tmp_path_factory.mktemp("late"), CONTACTS, flows, faults=faults)


def test_each_late_bundle_has_its_own_cause(late_run, capsys):
    status, output = capture_command(capsys, "explain", late_run.directory, "--late")
    table, *causes, undelivered = output.strip().split("\n\n")
    rows = [(line.split()[0], line.split("  ")[-1]) for line in table.splitlines()[1:]]
    titles = ["Lost contact on a->b", "Deadline shorter than any route from a to b"]
    assert status == 0
    assert rows == [("unlucky:0", titles[0]), ("unlucky:1", titles[0]), ("impossible:0", titles[1])]
    assert [text.splitlines()[0] for text in causes] == [f"Cause: {title}" for title in titles]
    assert undelivered.startswith("NOT delivered: 1 bundle;")


def test_limit_shortens_the_list(late_run, capsys):
    _, output = capture_command(capsys, "explain", late_run.directory, "--late", "--limit", 1)
    assert "Showing 1 of 3 late bundles" in output
    assert "impossible" not in output


@pytest.mark.parametrize("argument", ["unlucky:0", "--expired"])
def test_other_selection_is_refused(late_run, capsys, argument):
    status, output = capture_command(capsys, "explain", late_run.directory, "--late", argument)
    assert (status, "--late lists the late bundles" in output) == (2, True)


def test_run_without_late_bundles_says_so(tmp_path, capsys):
    run = create_network_run(tmp_path, CONTACTS, [make_flow("a", "b", deadline=1000)])
    expected = 0, "No bundle arrived after its deadline.\n"
    assert capture_command(capsys, "explain", run.directory, "--late") == expected
