"""Compiles the Numba kernels and, if a C compiler is present, the hot modules with mypyc.

The compiled modules give the same results about twice as fast (journal/compilation.md). Editable
installs are not compiled, nor are builds with LIGHTTIME_COMPILE=0. With GCC and enough cores, the
C code is compiled twice, for profile-guided optimization. The value `1` compiles it once, and
`profile` twice, on any number of cores.
"""

import gc
import os
import re
import shutil
import subprocess
import sys
import sysconfig
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build import build
from setuptools.command.build_ext import build_ext

PACKAGE = Path("src/lighttime")
COMPILED_PATTERNS = [
    "plan/buffers.py",
    "plan/constants.py",
    "plan/cursor.py",
    "ledger/schema.py",
    "ledger/writer.py",
    "protocol/**/*.py",
    "scenario/pace.py",
    *(
        f"store/{name}.py"
        for name in ["disk", "extents", "payload_buffer", "payload_file", "pieces"]
    ),
    *(f"transport/{name}.py" for name in ["connection", "event_loop", "local_sockets"]),
    *(
        f"emulator/{name}.py"
        for name in [
            "application",
            "block_layout",
            "change_followers",
            "channel",
            "client_submissions",
            "client_upload",
            "command_reader",
            "committer",
            "deferred_commits",
            "flow_submissions",
            "frame",
            "frame_history",
            "generated_payloads",
            "horizon",
            "in_process",
            "int_column",
            "loss",
            "mailbox_reader",
            "node",
            "node_loop",
            "node_status",
            "overtaking",
            "pacing",
            "pattern",
            "payload_index",
            "payload_mover",
            "payload_units",
            "payload_verifier",
            "payloads",
            "shards/shard",
            "sync/batch_receiver",
            "sync/frame_codec",
            "sync/frame_message",
            "sync/frame_relay",
            "sync/inbox",
            "sync/node_clock",
            "sync/outbox",
            "sync/synchronizer",
            "traffic",
            "unpaced_loop",
        ]
    ),
]
# mypyc cannot compile msgspec structures or Numba functions.
INTERPRETED_PATTERNS = [
    "*kernel*.py",
    "protocol/bp/metadata.py",
    "protocol/bp/report_subject.py",
    "protocol/routing/primitives.py",
]

# A profile gains 10% to 20%, but doubles the build's CPU time (journal/event-cost.md). With fewer
# cores than this, that takes over a minute, so it needs LIGHTTIME_COMPILE=profile.
MIN_PROFILE_CORE_COUNT = 8
PROFILE_GENERATE_FLAGS = ["-fprofile-generate", "-Wno-error"]
# With partial training, the functions that only node processes call are still optimized for speed.
PROFILE_USE_FLAGS = ["-fprofile-use", "-fprofile-partial-training", "-flto=auto", "-fno-plt", "-w"]


def list_compiled_modules() -> list[str]:
    return sorted(
        str(path)
        for pattern in COMPILED_PATTERNS
        for path in PACKAGE.glob(pattern)
        if path.name != "__init__.py" and not any(map(path.match, INTERPRETED_PATTERNS))
    )


def get_compiler_command() -> list[str]:
    return (os.environ.get("CC") or sysconfig.get_config_var("CC")).split()


def can_compile() -> bool:
    header = Path(sysconfig.get_path("include"), "Python.h")
    return shutil.which(get_compiler_command()[0]) is not None and header.exists()


def should_use_profile() -> bool:
    """Return whether a profile is selected, and the compiler supports it: GCC 10 or later."""
    has_cores = len(os.sched_getaffinity(0)) >= MIN_PROFILE_CORE_COUNT
    if (os.environ.get("LIGHTTIME_COMPILE") or ("profile" if has_cores else "1")) != "profile":
        return False
    source = b"#ifdef __clang__\n#error\n#endif\nint main(void) { return 0; }"
    with tempfile.TemporaryDirectory() as directory:
        for flags in (PROFILE_GENERATE_FLAGS, PROFILE_USE_FLAGS):
            command = [*get_compiler_command(), *flags, "-xc", "-"]
            if subprocess.run(command, input=source, cwd=directory, capture_output=True).returncode:
                return False
    return True


def remove_acyclic_trashcans(paths: list[Path]) -> None:
    """Remove CPython's trashcan from the deallocators of `acyclic` classes in the C files `paths`.

    At a nesting depth of 50, it links the object through its GC header. These objects have none,
    so the code that mypyc 2.5 generates overwrites the preceding 16 bytes of the heap.
    """
    deallocator = re.compile(r"(?ms)^\w+_dealloc\(.*?^}")
    acyclic_count = unchecked_count = 0

    def patch_deallocator(match: re.Match[str]) -> str:
        nonlocal acyclic_count, unchecked_count
        if "PyObject_GC_UnTrack" in match[0]:
            return match[0]
        patched = re.sub(r".*CPy_TRASHCAN_.*\n", "", match[0])
        acyclic_count += 1
        unchecked_count += patched.lower().count("trashcan")
        return patched

    for path in paths:
        text = deallocator.sub(patch_deallocator, path.read_text())
        unchecked_count += deallocator.sub("", text).count("TRASHCAN_BEGIN(self")
        path.write_text(text)
    if unchecked_count or not acyclic_count:
        raise RuntimeError(
            "the deallocators that this version of mypyc generates cannot be patched; build with "
            "the mypy of constraints.txt, or set LIGHTTIME_COMPILE=0"
        )


class ParallelBuild(build_ext):
    """Compiles the C files of each extension on all cores."""

    def build_extensions(self) -> None:
        compile_serially = self.compiler.compile

        def compile_in_parallel(sources, **options):
            with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
                return list(pool.map(lambda path: compile_serially([path], **options)[0], sources))

        self.compiler.compile = compile_in_parallel
        self.parallel = len(os.sched_getaffinity(0))  # each module has a small extension too
        super().build_extensions()


def replace_flags(extension: Extension, old_flags: list[str], new_flags: list[str]) -> None:
    """Change the arguments with which `extension` is compiled and linked."""
    for name in ("extra_compile_args", "extra_link_args"):
        kept_flags = [flag for flag in getattr(extension, name) if flag not in old_flags]
        setattr(extension, name, kept_flags + new_flags)


def copy_files(source: Path, pattern: str, target: Path) -> None:
    for path in source.rglob(pattern):
        target_path = target / path.relative_to(source)
        target_path.parent.mkdir(exist_ok=True)
        shutil.copyfile(path, target_path)


class BuildWithKernels(build):
    """Adds Numba's cache files. Under another processor or Numba version, they are ignored."""

    def run(self) -> None:
        extensions = self.distribution.ext_modules
        uses_profile = bool(extensions) and should_use_profile()
        if uses_profile:
            replace_flags(extensions[0], [], PROFILE_GENERATE_FLAGS)
            self.get_finalized_command("build_ext").force = True  # the sources may be unchanged
        with tempfile.TemporaryDirectory() as name:
            directory, build_directory = Path(name), Path(self.build_lib)
            ignore = shutil.ignore_patterns("__pycache__")
            shutil.copytree(PACKAGE, directory / PACKAGE.name, ignore=ignore)
            command = [sys.executable, "-m", "lighttime.precompile"]
            environment = os.environ | {"NUMBA_CACHE_DIR": ""}
            with subprocess.Popen(command, cwd=directory, env=environment) as process:
                super().run()
            if process.returncode:
                raise subprocess.CalledProcessError(process.returncode, command)
            if uses_profile:
                copy_files(build_directory, "*.so", directory)
                for path in Path(self.build_temp).rglob("*.gcda"):  # of an earlier build
                    path.unlink()
                command = [sys.executable, "-m", "lighttime.profile_workload"]
                subprocess.run(command, cwd=directory, env=environment, check=True)
                replace_flags(extensions[0], PROFILE_GENERATE_FLAGS, PROFILE_USE_FLAGS)
                self.get_finalized_command("build_ext").build_extension(extensions[0])
            copy_files(directory, "*.nb[ic]", build_directory)


is_compiled = "bdist_wheel" in sys.argv and os.environ.get("LIGHTTIME_COMPILE") != "0"
extensions = []
if is_compiled and can_compile():
    from mypyc.build import mypycify

    extensions = mypycify(
        ["--follow-imports=silent", *list_compiled_modules()],
        opt_level="2",
        multi_file=True,
        debug_level="0",
        group_name="lighttime_compiled",
    )
    gc.freeze()  # collecting mypyc's data at exit takes 20 s
    remove_acyclic_trashcans(list(map(Path, extensions[0].sources)))
    # Where the processor has fused multiply-add, inlining would otherwise change rounding.
    replace_flags(extensions[0], [], ["-ffp-contract=off"])
    # The first extension has all the code, which `plan/huge_pages.py` remaps in pages of 2 MiB.
    extensions[0].extra_link_args.append("-Wl,-z,max-page-size=0x200000")

commands = {"build": BuildWithKernels, "build_ext": ParallelBuild} if is_compiled else {}
setup(ext_modules=extensions, cmdclass=commands)
