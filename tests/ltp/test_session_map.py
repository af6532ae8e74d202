"""`SessionMap` against a dictionary."""

from random import Random

import pytest

from lighttime.protocol.ltp.session_map import SessionMap


@pytest.mark.parametrize("seed", range(3))
def test_map_matches_a_dictionary_with_reordered_and_reopened_sessions(seed):
    random, sessions, expected = Random(seed), SessionMap(), {}
    for step in range(3000):
        number = (1 << 32) + step // 10 - random.randrange(20)
        assert sessions.find_session(number) == expected.get(number)
        if number in expected:
            sessions.remove_session(number)
            del expected[number]
        else:
            expected[number] = f"step {step}"
            sessions.add_session(number, expected[number])
        assert sessions.list_sessions() == [expected[key] for key in sorted(expected)]
        assert sessions.count == len(expected)


@pytest.mark.parametrize("seed", range(3))
def test_map_matches_a_dictionary_with_many_open_sessions(seed):
    random, sessions, expected = Random(seed), SessionMap(), {}
    for step in range(4000):
        number = 1 + random.randrange(step // 8 + 1)
        assert sessions.find_session(number) == expected.get(number)
        if number not in expected:
            expected[number] = f"step {step}"
            sessions.add_session(number, expected[number])
        elif random.random() < (0.1, 1)[step // 500 % 2]:
            sessions.remove_session(number)
            del expected[number]
        assert sessions.list_sessions() == [expected[key] for key in sorted(expected)]
