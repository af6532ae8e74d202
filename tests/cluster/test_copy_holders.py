from lighttime.cluster.placement.layout import (
    HostEntry,
    Layout,
    list_omitted_hosts,
    restore_launcher_keys,
    strip_launcher_keys,
)

A, B, C = (HostEntry("127.0.0.1", i + 1, name, ssh=name) for i, name in enumerate("abc"))
LAYOUT = Layout("0" * 16, ["rover"], [0], 1.0, [A], lost_hosts=[B], retired_hosts=[C])


def test_copy_holders_include_the_removed_and_the_omitted_hosts():
    assert LAYOUT.list_copy_holders() == [A, B, C]
    assert LAYOUT.list_members() == [A, B]


def test_only_a_launcher_has_the_openssh_keys_of_a_copy_holder():
    stripped = strip_launcher_keys(LAYOUT)
    assert [host.ssh for host in stripped.list_copy_holders()] == [None] * 3
    assert restore_launcher_keys(stripped, [A, B, C]) == LAYOUT


def test_a_renamed_or_moved_host_is_not_omitted():
    renamed, moved = HostEntry(A.address, A.port, "renamed"), HostEntry(B.address, 9, B.name)
    assert list_omitted_hosts(LAYOUT, [renamed, moved]) == [C]
    assert list_omitted_hosts(LAYOUT, [C]) == [A, B]
