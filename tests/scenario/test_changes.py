"""Changed scenarios are written as files that give the same run; drawn crashes."""

import pytest

from lighttime.plan.constants import HOUR, SECOND
from lighttime.plan.errors import InputError
from lighttime.scenario.changes import AddedContact, Change, change_scenario
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.writer import format_scenario, write_files
from tests.support.tuning import replay_scenario

PLAN = "from,to,start,end,rate_bps,delay,loss\na,b,100,{0},1e5,1,0.01\nb,a,100,{0},1e5,1,0\n"
FILES = {
    "plan.csv": PLAN.format(200),
    "update.csv": PLAN.format(300),
    "products.csv": "time,source,destination,size,lifetime,flow,name\n"
    '0.25,a,b,5000,900,=raw,first\n5,a,b,7000,800,=raw,"x,y"\n9,a,b,100,-1,=raw,last\n',
}
SCENARIO = """
epoch = 2031-02-03T04:05:06Z
end = "1 h"
seed = 7
files = {planned_contacts = "plan.csv", submissions = "products.csv"}
flows = [{source = "a", destination = "b", size = 9000, interval = 7, count = 10, retry = true}]
plan_updates = [{at = 50, planned_contacts = "update.csv"}]
[error_model]
interrupted = 0.9
"""
CRASHES = 'crashes."{}" = {{mean_interval = "{}", duration = "1 s"}}'


def load_text(directory, text):
    write_files(directory, FILES | {"scenario.toml": SCENARIO + text})
    return load_scenario(directory)


@pytest.mark.parametrize("kept_counts", [((0, 3), (1, 2)), ((0, 0),)])
def test_written_scenario_has_the_digest_of_the_changed_one(tmp_path, kept_counts):
    contacts = tuple(
        AddedContact(link, 900 * SECOND, 950 * SECOND, 150 * SECOND) for link in (0, 1)
    )
    scenario = load_text(tmp_path / "before", CRASHES.format("*", "20 min"))
    changed = change_scenario(
        scenario, Change("", added_contacts=contacts, kept_counts=kept_counts)
    )
    write_files(tmp_path / "after", format_scenario(changed))
    written = load_scenario(tmp_path / "after")
    assert written.plan.contacts.start.tolist() == [100 * SECOND, 900 * SECOND] * 2
    assert written.plan.flows[0].count_submissions(HOUR) == kept_counts[0][1]
    assert written.plan.flows[1].get_submission_name(1) == "x,y"
    assert replay_scenario(written, None).digest == replay_scenario(changed, None).digest


def test_crashes_follow_their_pattern_rate_and_seed(tmp_path):
    scenario = load_text(tmp_path, CRASHES.format("b*", "30 s"))
    first, repeated, other = (build_run_config(scenario, seed=seed).crashes for seed in (1, 1, 2))
    assert first == repeated != other
    assert {crash.node for crash in first} == {1}
    assert 85 < len(first) < 155


@pytest.mark.parametrize(
    ("pattern", "interval", "message"),
    [("c*", "1 h", "matches no node"), ("a", "1 ms", "more than 100,000"), ("a", "0", "invalid")],
)
def test_bad_crash_model_is_located(tmp_path, pattern, interval, message):
    with pytest.raises(InputError, match=f"scenario.toml:10: .*{message}"):
        load_text(tmp_path, CRASHES.format(pattern, interval))
