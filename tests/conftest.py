import os
import shutil
import signal
import subprocess
import sys

import pytest
from hypothesis import HealthCheck, settings

from lighttime.plan.garbage_collection import reduce_garbage_collection

reduce_garbage_collection()
# As in the `lighttime` command; no test uses BLAS.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

# Commands inherit the signals that `nohup` or a shell's `&` ignores, and tests send them.
if signal.getsignal(signal.SIGHUP) == signal.SIG_IGN:
    signal.signal(signal.SIGHUP, lambda *_: None)  # unlike SIG_IGN, `exec` resets a handler
if signal.getsignal(signal.SIGINT) == signal.SIG_IGN:
    signal.signal(signal.SIGINT, signal.default_int_handler)

# Hypothesis's deadline and its health checks depend on wall time.
settings.register_profile(
    "deterministic", derandomize=True, deadline=None, suppress_health_check=[HealthCheck.too_slow]
)
settings.load_profile("deterministic")

KERNEL_WARM_UP_SCRIPTS = [
    "from lighttime.emulator.node_process import warm_up; warm_up()",
    "from lighttime.plan.settings import Settings\n"
    "from lighttime.solvers.derived_forecast import forecast_traffic\n"
    "from tests.support.tuning import make_relay_scenario\n"
    "forecast_traffic(make_relay_scenario().plan, Settings())",
]

# `.ci/run` cannot install these.
EXPECTED_SKIP_REASONS = ("HDTN's programs are not on PATH", "reference scenarios")


def pytest_addoption(parser):
    parser.addoption(
        "--strict-skips", action="store_true", help="fail a test that is skipped unexpectedly"
    )


def reject_unexpected_skip(config, report):
    is_expected_failure = hasattr(report, "wasxfail")
    if report.skipped and not is_expected_failure and config.getoption("--strict-skips"):
        message = str(report.longrepr)
        if not any(reason in message for reason in EXPECTED_SKIP_REASONS):
            report.outcome, report.longrepr = "failed", f"unexpected skip: {message}"
    return report


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    return reject_unexpected_skip(item.config, (yield))


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report(collector):
    return reject_unexpected_skip(collector.config, (yield))


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_setupnodes(config):
    """Fill Numba's cache once; otherwise each worker compiles every kernel at the same time."""
    processes = [
        subprocess.Popen([sys.executable, "-c", script], cwd=config.rootpath)
        for script in KERNEL_WARM_UP_SCRIPTS
    ]
    for process in processes:
        process.wait()


def pytest_collection_modifyitems(items):
    """Start the longest tests first, so that no worker finishes alone."""
    items.sort(key=lambda item: item.path.parent.name != "verification")


@pytest.fixture(scope="module")
def browser():
    from playwright.sync_api import sync_playwright  # `make test-lowest` lacks it

    paths = map(shutil.which, ("chromium", "chromium-browser", "google-chrome"))
    if (path := next(filter(None, paths), None)) is None:
        pytest.skip("Chromium is not installed")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path, args=["--disable-gpu"])
