from lighttime.plan.overrides import get_hop_settings, matches_pattern
from lighttime.plan.settings import HopSettings, Settings


def test_each_field_comes_from_the_most_specific_key():
    settings = Settings(
        hops={
            "rover1->relay": HopSettings(margin=1),
            "rover*->relay": HopSettings(margin=2, max_retries=0),
            "*": HopSettings(margin=3, max_retries=3, block_size=3),
        }
    )
    expected = HopSettings(margin=1, max_retries=0, block_size=3)
    assert get_hop_settings(settings, "rover1->relay") == expected
    assert get_hop_settings(settings, "rover2->relay").margin == 2
    assert get_hop_settings(settings, "relay->rover1") == settings.hops["*"]


def test_only_the_asterisk_is_special():
    assert matches_pattern("a[1]?.*", "a[1]?.x")
    assert not matches_pattern("a[1]?.*", "a1b.x")
    assert not matches_pattern("rover*", "a-rover1")
