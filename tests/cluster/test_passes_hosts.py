"""`passes --hosts`, with a daemon on loopback."""

import lighttime
from lighttime.replay.runner import InlineExecutor
from tests.support.whatif import build_rover_scenario, make_pass


def test_result_does_not_depend_on_the_workers(testbed, tmp_path):
    candidates = make_pass("dss43", "03:00", "03:30") + make_pass("dss43", "07:00", "07:30")
    scenario = build_rover_scenario(candidate_passes=candidates)
    cancel = [{"link": "rover<->dss14", "start": "3 h", "end": "4 h"}]
    scenario = lighttime.apply_changes(scenario, "90 min", cancel=cancel)
    hosts_path = testbed.write_hosts_file([testbed.start_daemon("host")])
    summaries = [
        lighttime.plan_passes(
            scenario, tmp_path / name, None, lighttime.PassesOptions(seed_count=2, **workers)
        ).summary
        for name, workers in (
            ("inline", {"executor": InlineExecutor(), "job_count": 1}),
            ("hosts", {"hosts_path": hosts_path, "job_count": 2}),
        )
    ]
    assert summaries[0] == summaries[1] and len(summaries[0].request) == 1
