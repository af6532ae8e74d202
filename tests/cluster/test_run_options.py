"""Each pair of the options of an unpaced `run` works together."""

from itertools import combinations

import pytest

from lighttime.scenario.writer import format_scenario, write_files
from tests.support.cluster import read_summary
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario

OPTIONS = {
    "shards": ["--in-process", "--jobs", 2],
    "pcap": ["--pcap", "all"],
    "virtual": ["--payload", "virtual"],
    "duration": ["--duration", 95],
    "load": ["--load", 2],
    "setting": ["--set", "routing.algorithm=cgr", "--seed", 3],
    "verdict": ["--require-on-time", "--no-preflight"],
}


@pytest.mark.parametrize("names", list(combinations(OPTIONS, 2)), ids="-".join)
def test_pair_of_options_delivers_everything(testbed, names):
    contacts = make_bidirectional_contacts("a", "b", 0, 600, 1e6, 1)
    flow = make_flow("a", "b", count=20, size=1000, interval=10)
    write_files(testbed.directory / "plan", format_scenario(make_scenario(contacts, [flow])))
    options = [option for name in names for option in OPTIONS[name]]
    testbed.run_command("run", "plan", "--out", "run", *options)
    expected = (10 if "duration" in names else 20) * (2 if "load" in names else 1) * 1000
    delivered = read_summary(testbed.directory / "run")["bytes"]["delivered"]
    assert delivered == pytest.approx(expected, abs=1000)
    assert len(list(testbed.directory.glob("run/pcap/*.pcap"))) == 2 * ("pcap" in names)
