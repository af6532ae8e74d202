"""`whatif --hosts`, with a daemon on loopback."""

from lighttime.replay.runner import Observer, open_runner
from lighttime.replay.samples import Sample, SampleModel
from lighttime.scenario.in_memory import apply_changes
from lighttime.tuner.trials.remote import bind_hosts
from lighttime.tuner.whatif.options_file import read_options
from tests.support.whatif import OPTIONS, build_rover_scenario


def test_host_replays_options_with_the_local_digests(testbed, monkeypatch):
    monkeypatch.setattr("lighttime.replay.runner.MIN_FORKED_SECONDS", 0)
    faults = [{"kind": "lost", "link": "rover->dss14", "at": "6 h"}]
    model = SampleModel(apply_changes(build_rover_scenario(), "90 min", faults=faults))
    changes, _ = read_options(OPTIONS[1:4], model.scenario, model.scenario.branch.time)
    hosts_path = testbed.write_hosts_file([testbed.start_daemon("host")])
    results = []
    for hosts in (None, bind_hosts(hosts_path)):
        with open_runner(model, None, Observer(), 3, hosts) as runner:
            rows = runner.replay_changes(
                "", [[change] for change in changes], [Sample(1, True)], records_deliveries=True
            )
        assert sum(result.fork_time > 0 for (result,) in rows) >= 2
        results.append([(result.digest, result.deliveries) for (result,) in rows])
    assert results[0] == results[1]
    assert len({digest for digest, _ in results[0]}) == len(changes)
