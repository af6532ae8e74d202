"""Times block_path.py under mypyc and in Cython's pure Python mode. Needs both installed."""

import re
import subprocess
import sys
import tempfile
import time
from importlib import import_module
from pathlib import Path

BLOCK_COUNT = 200_000


def annotate_for_cython(source: str) -> str:
    source = source.replace("from mypy_extensions import i64", "import cython")
    source = re.sub(r"(: |-> )(int|i64)\b", r"\1cython.longlong", source)
    source = re.sub(r"(?m)^class ", "@cython.cclass\nclass ", source)
    return re.sub(r"(?m)^( *)def (?!__init__|run_blocks)", r"\1@cython.cfunc\n\1def ", source)


with tempfile.TemporaryDirectory() as directory:
    source = Path(__file__).with_name("block_path.py").read_text()
    sources = {"plain": source, "by_mypyc": source, "by_cython": annotate_for_cython(source)}
    for name, text in sources.items():
        Path(directory, f"{name}.py").write_text(text)
    for command in ("mypyc by_mypyc.py", "Cython.Build.Cythonize -i by_cython.py"):
        subprocess.run([sys.executable, "-m", *command.split()], cwd=directory, check=True)
    sys.path.insert(0, directory)
    for name in list(sources) * 9:
        module = import_module(name)
        start = time.process_time()
        total_size = module.run_blocks(BLOCK_COUNT)
        print(name, f"{(time.process_time() - start) / BLOCK_COUNT * 1e9:.0f} ns", total_size)
