from verification.mirror_crash_points import check_crash_points


def test_node_recovers_wherever_its_mirror_session_is_killed(tmp_path):
    assert all(check_crash_points(tmp_path, step=61))
