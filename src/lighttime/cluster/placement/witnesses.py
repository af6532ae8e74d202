"""Which host witnesses the commits of stores that have no mirror on another host, without I/O."""

from lighttime.cluster.placement.layout import Layout


def has_mirror_server(layout: Layout) -> bool:
    """Return whether the hosts run a mirror server, for mirrors or as witnesses."""
    return bool(layout.mirror_hosts) or (layout.speed is not None and len(layout.hosts) > 1)


def list_witness_hosts(layout: Layout) -> list[list[int]]:
    """Return, by host, the witness of its nodes, and then the hosts that may have been so before.

    Unmirrored nodes cannot move, so a ring in the order of the nodes outlasts any change of the
    hosts' names and order. Every proper subset of the ring has a witness outside the subset.
    """
    witnesses: list[list[int]] = [[] for _ in layout.hosts]
    is_mirrored_elsewhere = layout.mirror_hosts not in ([], layout.node_hosts)
    if layout.speed is None or is_mirrored_elsewhere or not layout.hosts:
        return witnesses
    ring = list(dict.fromkeys(layout.node_hosts))
    for host, successor in zip(ring, [*ring[1:], ring[0]], strict=True):
        others = [other for other in range(len(layout.hosts)) if other != host]
        witnesses[host] = others if successor == host else [successor]
    return witnesses


def list_recording_witnesses(layout: Layout) -> list[int]:
    """Return, by node, the host that records its commits. The result is empty if none does."""
    witnesses = list_witness_hosts(layout)
    return [witnesses[host][0] for host in layout.node_hosts] if any(witnesses) else []


def list_consulted_hosts(layout: Layout, host: int, has_served: bool) -> list[int]:
    """Return the witnesses that a recovery on `host` asks. The one that records, if any, is first.

    Once the epoch `has_served`, its witness or mirror has all that earlier witnesses had.
    """
    hosts = list_witness_hosts(layout)[host]
    if has_served:
        return hosts[:1]
    if not hosts and layout.had_witnessed_mirrors:
        return [other for other in range(len(layout.hosts)) if other != host]
    return hosts
