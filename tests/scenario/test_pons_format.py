import json

import pytest

from lighttime.scenario.conversion import load_plan_file
from lighttime.scenario.formats.options import PlanOptions

CONTACT = {"src": 1, "dst": 2, "start": 60, "end": 600, "bw": "256kbit", "delay": 240}


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({}, [("1", "2")]),
        ({"symmetric": False}, [("1", "2")]),
        ({"symmetric": True}, [("1", "2"), ("2", "1")]),
    ],
)
def test_only_a_symmetric_contact_has_both_directions(tmp_path, fields, expected):
    path = tmp_path / "pons.json"
    path.write_text(json.dumps([CONTACT | fields]))
    contacts, _ = load_plan_file(path, PlanOptions())
    assert [(row.source, row.destination) for row in contacts.list_contacts()] == expected
