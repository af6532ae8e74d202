"""The resource limits of this process's control group."""

import contextlib
import re
from pathlib import Path

from lighttime.plan.constants import UNLIMITED


def get_cgroup_limit(file_name: str) -> int:
    """Return the least first field of `file_name` in this cgroup (v2) and its ancestors."""
    limit = UNLIMITED
    if match := re.search(r"^0::/(.*)$", Path("/proc/self/cgroup").read_text(), re.MULTILINE):
        for cgroup in (Path(match[1]), *Path(match[1]).parents):
            with contextlib.suppress(OSError, ValueError):  # no such controller, or "max"
                text = Path("/sys/fs/cgroup", cgroup, file_name).read_text()
                limit = min(limit, int(text.partition(" ")[0]))
    return limit
