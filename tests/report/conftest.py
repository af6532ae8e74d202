import pytest

from tests.support.finished_runs import create_run, make_lost_contact_run_config


@pytest.fixture(scope="session")
def failing_run(tmp_path_factory):
    return create_run(tmp_path_factory.mktemp("runs") / "failing", make_lost_contact_run_config())


@pytest.fixture(scope="session")
def passing_run(tmp_path_factory):
    run_config = make_lost_contact_run_config(lifetime=8000)
    return create_run(tmp_path_factory.mktemp("runs") / "passing", run_config)
