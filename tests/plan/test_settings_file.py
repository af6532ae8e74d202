import pytest

from lighttime.plan.constants import MINUTE, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.settings import HopSettings, Settings, TimerSettings
from lighttime.plan.settings_file import format_settings, load_settings
from tests.support.scenarios import make_bidirectional_contacts, make_scenario


def test_assignments_override_the_file_which_overrides_the_base(tmp_path):
    path = tmp_path / "settings.toml"
    path.write_text('[timers]\npolicy = "plan"\nround_trip = "20 min"\n')
    base = Settings(timers=TimerSettings(policy="fixed", margin=5 * SECOND))
    assignments = ["timers.round_trip=45m", "hops.1.2->b.max_retries=3"]
    settings = load_settings(path, assignments, base=base)
    assert settings.timers == TimerSettings("plan", margin=5 * SECOND, round_trip=45 * MINUTE)
    assert settings.hops == {"1.2->b": HopSettings(max_retries=3)}


def test_every_problem_is_reported_with_its_location(tmp_path):
    path = tmp_path / "settings.toml"
    path.write_text(
        '[timers]\npolcy = "plan"\nmargin = "2 GB"\n\n[nodes.rovr]\nstorage = "1 GB"\n'
        '[hops."rover->earth"]\nmax_retries = 1\n'
    )
    plan = make_scenario(make_bidirectional_contacts("rover", "relay", 0, 10)).plan
    with pytest.raises(InputError) as caught:
        load_settings(path, ["routing.algorithm=ospf", "flows.x.lifetime=1d"], plan=plan)
    locations = [problem.split(": ")[0] for problem in caught.value.problems]
    assert sorted(locations) == [
        "--set flows.x.lifetime=1d",
        "--set routing.algorithm=ospf",
        *(f"{path}:{line}" for line in (2, 3, 5, 7)),
    ]
    assert "did you mean 'policy'?" in str(caught.value)


def test_written_settings_are_read_back_with_their_comments(tmp_path):
    settings = load_settings(assignments=["hops.a->b.margin=1500ms", "nodes.a b.storage=3GB"])
    comments = {"hops.a->b.margin": "first line\nmax_bundle_size = 1"}
    path = tmp_path / "settings.toml"
    path.write_text(format_settings(settings, comments, "Tuned."))
    assert '# first line\n# max_bundle_size = 1\nmargin = "1.5 s"' in path.read_text()
    assert load_settings(path, base=Settings(timers=TimerSettings(policy="fixed"))) == settings
