from lighttime.scenario.writer import format_scenario, write_files
from tests.support.cluster import read_summary
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario


def test_longest_node_names_fit_in_file_names(testbed):
    source, destination = ("\N{GOTHIC LETTER AHSA}" * 62 + suffix for suffix in "12")
    flow = make_flow(source, destination, count=3, size=100, interval=10)
    scenario = make_scenario(
        make_bidirectional_contacts(source, destination, 0, 600, 1e6, 1), [flow], end=600
    )
    write_files(testbed.directory / "scenario", format_scenario(scenario))
    hosts_path = testbed.write_hosts_file([testbed.start_daemon("a")])
    testbed.run_command("run", "scenario", "--out", "run", "--hosts", hosts_path, "--pcap", "all")
    assert read_summary(testbed.directory / "run")["bundles"]["delivered"] == 3
    assert len(list(testbed.directory.glob("run/pcap/*.pcap"))) == 2
