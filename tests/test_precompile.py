import re
import subprocess
import sys
import tomllib
from pathlib import Path

ROOT = Path(__file__).parents[1]
SCRIPT = """
import gc, sys
from numba.core.dispatcher import Dispatcher
from lighttime.precompile import compile_kernels

def list_signatures():
    kernels = [item for item in gc.get_objects() if issubclass(type(item), Dispatcher)]
    return {(kernel.__name__, signature) for kernel in kernels for signature in kernel.signatures}

compile_kernels()
import lighttime.profile_workload
print(*sys.modules)
precompiled = list_signatures()

from lighttime.cli.check import check_command
from lighttime.emulator.in_process import run_in_process
from lighttime.scenario.loader import Path, load_scenario
from lighttime.scenario.resolve import build_run_config

check_command(Path(sys.argv[1]))
run_in_process(build_run_config(load_scenario(sys.argv[1]), payload_mode="virtual"))
assert list_signatures() == precompiled, list_signatures() - precompiled
"""


def test_build_compiles_every_kernel_of_the_example_with_its_own_requirements():
    command = [sys.executable, "-c", SCRIPT, ROOT / "examples" / "relay"]
    modules = subprocess.check_output(command, text=True).splitlines()[0].split()
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())
    runtime_names, build_names = (
        {re.match(r"[\w-]+", requirement)[0] for requirement in requirements}
        for requirements in (
            project["project"]["dependencies"],
            project["build-system"]["requires"],
        )
    )
    build_names.add("librt")  # mypy requires it
    assert runtime_names.intersection(modules) - build_names == set()
