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


def test_a_renamed_host_is_not_omitted():
    assert list_omitted_hosts(LAYOUT, [HostEntry(A.address, A.port, "renamed"), B]) == [C]
    assert list_omitted_hosts(LAYOUT, [C]) == [A, B]


def test_a_replaced_host_keeps_its_login_and_directory_under_a_qualified_name():
    successor = HostEntry(B.address, 9, B.name, ssh="other")
    expected = HostEntry(B.address, B.port, "b at 127.0.0.1 port 2", ssh="b", directory="/old")
    assert list_omitted_hosts(LAYOUT, [A, successor, C], {"b": "/old"}) == [expected]


def test_no_daemon_is_started_for_the_previous_address_of_a_listed_disk():
    (omitted,) = list_omitted_hosts(LAYOUT, [A, HostEntry(B.address, 9, B.name, ssh="b"), C])
    assert (omitted.port, omitted.ssh) == (B.port, None)
