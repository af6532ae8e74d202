import pytest

from lighttime.client import Client, api
from lighttime.client.start_marker import create_start_marker
from lighttime.plan.errors import InputError


def test_client_waits_for_a_missing_directory_while_the_run_is_starting(tmp_path, monkeypatch):
    marker = create_start_marker(tmp_path / "run")
    backoffs = []

    def close_marker_at_third_retry(backoff):
        backoffs.append(backoff)
        if len(backoffs) == 3:
            marker.close()

    monkeypatch.setattr(api, "DIRECTORY_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(api, "sleep_before_retry", close_marker_at_third_retry)
    monkeypatch.chdir(tmp_path)
    with marker, pytest.raises(InputError, match="not a run directory"):
        Client("run")
    assert len(backoffs) == 3


def test_timeout_applies_to_a_starting_run(tmp_path):
    with create_start_marker(tmp_path), pytest.raises(InputError, match="did not start within 0 s"):
        Client(tmp_path, timeout=0)
