import subprocess
import sys

import pytest
from hypothesis import HealthCheck, settings

# Hypothesis's deadline and its health checks depend on wall time.
settings.register_profile(
    "deterministic", derandomize=True, deadline=None, suppress_health_check=[HealthCheck.too_slow]
)
settings.load_profile("deterministic")

KERNEL_WARM_UP_SCRIPTS = [
    "from lighttime.emulator.node_process import warm_up; warm_up()",
    "from lighttime.solvers.derived import derive_settings\n"
    "from tests.support.tuning import make_relay_scenario\n"
    "derive_settings(make_relay_scenario().plan)",
]


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_setupnodes(config):
    """Fill Numba's cache once; otherwise each worker compiles every kernel at the same time."""
    processes = [
        subprocess.Popen([sys.executable, "-c", script], cwd=config.rootpath)
        for script in KERNEL_WARM_UP_SCRIPTS
    ]
    for process in processes:
        process.wait()
