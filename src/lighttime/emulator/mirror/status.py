"""What a node reports of its mirrors or its witness."""

import msgspec


class MirrorStatus(msgspec.Struct, frozen=True):
    """The default means that all of them keep up."""

    error: str = ""  # why its sessions keep failing, if it can neither recover nor commit
    awaited_hosts: list[str] = []  # it cannot continue without one of them
    lags: dict[str, str] = {}  # by host: why that mirror is behind, while another one commits
