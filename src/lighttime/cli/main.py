"""The `lighttime` command. Only the module of the invoked subcommand is imported."""

import contextlib
import importlib
import io
import os
import signal
import sys
import threading
from collections.abc import Iterator, Sequence
from typing import Final, NoReturn

from lighttime.plan.errors import InputError
from lighttime.plan.file_system import describe_error
from lighttime.plan.garbage_collection import reduce_garbage_collection

EXIT_BAD_INPUT: Final = 2
EXIT_INTERRUPTED: Final = 130
EXIT_BROKEN_PIPE: Final = 141  # as for SIGPIPE
_INTERRUPT_RETRY_SECONDS: Final = 0.05
_STAGED_COMMANDS: Final = ("check", "audit", "report", "explain", "compare")  # others have a bar

# Subcommand NAME is the function `NAME_command` in the module `lighttime.cli.NAME`.
COMMANDS: Final = {
    "init": "Write a small commented scenario to start from.",
    "generate": "Write a built-in scenario: halcyon, stress or one of the three failures.",
    "convert": "Convert a contact plan to another format.",
    "check": "Validate a scenario; show its capacity bound, proved limit, disk and memory.",
    "run": "Replay a scenario with one process per node, then audit it.",
    "status": "Show a run's state, plan time and node processes.",
    "watch": "Serve a live page of a run's links, stores, backlog and deadlines.",
    "control": "Pause or continue a paced run, or change its speed or its plan.",
    "stop": "End a run at its current plan time and audit it.",
    "resume": "Continue a run after its launcher, a daemon or a host died.",
    "send": "Submit files to a paced run.",
    "recv": "Receive files from a paced run.",
    "extract": "Save the client bundles that an ended run still holds.",
    "audit": "Check the five promises against a run's ledger.",
    "report": "Write a run's HTML report.",
    "explain": "Show the history of one bundle.",
    "compare": "Compare the results of several runs.",
    "calibrate": "Compare a log of flown passes with the plan, and fit an error model.",
    "tune": "Derive timers, lifetimes and storage budgets for a scenario.",
    "sweep": "Replay seeds, settings and loads in parallel; find the traffic margin.",
    "whatif": "Compare options from a plan time on: passes, faults, settings and products.",
    "passes": "Find the fewest passes to request, and those that can be released.",
    "links": "Apply a scenario's links to the UDP datagrams of ION, HDTN or other software.",
    "host": "Serve this machine to runs on several hosts.",
}


def format_usage() -> str:
    commands = "\n".join(f"  {name:<11}{summary}" for name, summary in COMMANDS.items())
    return (
        "Usage: lighttime COMMAND [ARGUMENTS]...\n\n"
        "Deep-space network emulator and tuner: BPv7 custody over LTP on a contact plan.\n\n"
        f"Commands:\n{commands}\n\n"
        "`lighttime COMMAND --help` describes a command; `lighttime --version` prints the version."
    )


@contextlib.contextmanager
def _repeat_ignored_interrupts() -> Iterator[None]:
    """Python ignores a KeyboardInterrupt in a finalizer or a ctypes callback, as in llvmlite."""
    previous_hook = sys.unraisablehook

    def handle_unraisable(unraisable: "sys.UnraisableHookArgs") -> None:
        if unraisable.exc_type is not KeyboardInterrupt:
            previous_hook(unraisable)
            return
        # An immediate signal would raise in this hook, and be ignored again.
        arguments = (threading.main_thread().ident, signal.SIGINT)
        timer = threading.Timer(_INTERRUPT_RETRY_SECONDS, signal.pthread_kill, arguments)
        timer.daemon = True
        timer.start()

    sys.unraisablehook = handle_unraisable
    try:
        yield
    finally:
        sys.unraisablehook = previous_hook


def run_subcommand(name: str, arguments: Sequence[str]) -> None:
    import typer

    from lighttime.plan.progress import StagePrinter, show_stages

    module = importlib.import_module(f"lighttime.cli.{name}")
    application = typer.Typer(
        add_completion=False,
        pretty_exceptions_enable=False,
        rich_markup_mode=None,
        context_settings={"help_option_names": ["-h", "--help"]},
    )
    application.command(name)(getattr(module, f"{name}_command"))
    try:
        with show_stages(StagePrinter() if name in _STAGED_COMMANDS else None):
            application(args=list(arguments), prog_name=f"lighttime {name}")
    except SystemExit as error:
        if isinstance(error.__context__, BrokenPipeError) and error.code == 1:
            sys.exit(EXIT_BROKEN_PIPE)  # Typer's status would mean a broken promise
        if sys.stdout is not None:
            sys.stdout.flush()
        raise


def _report_system_error(error: OSError) -> NoReturn:
    message = describe_error(error)
    try:
        if sys.stdout is not None:
            sys.stdout.flush()  # fails again if `error` is from an earlier write
    except OSError as output_error:
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())  # for the flush at exit
        if isinstance(output_error, BrokenPipeError):
            sys.exit(EXIT_BROKEN_PIPE)
        if error.filename is None:
            message = f"standard output: {output_error.strerror}"
    with contextlib.suppress(OSError):
        print(f"error: {message}", file=sys.stderr)
    sys.exit(EXIT_BAD_INPUT)


def main(arguments: Sequence[str] | None = None) -> None:
    """Run the subcommand in `arguments` (default: the process's arguments)."""
    # No command uses BLAS; its idle thread pool costs start-up time and prevents a safe fork.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    reduce_garbage_collection()
    if isinstance(sys.stdout, io.TextIOWrapper):  # the locale may lack a character of a name
        sys.stdout.reconfigure(errors="backslashreplace")
    name, *rest = (sys.argv[1:] if arguments is None else arguments) or ["--help"]
    if name == "help" and rest:
        name, rest = rest[0], ["--help"]
    if name in ("-h", "--help", "help"):
        print(format_usage())
    elif name == "--version":
        from importlib.metadata import version

        print(f"lighttime {version('lighttime')}")
    elif name not in COMMANDS:
        print(f"error: unknown command {name!r}\n\n{format_usage()}", file=sys.stderr)
        sys.exit(EXIT_BAD_INPUT)
    else:
        try:
            with _repeat_ignored_interrupts():
                run_subcommand(name, rest)
        except KeyboardInterrupt:  # during the imports; Typer handles later ones the same way
            sys.exit(EXIT_INTERRUPTED)
        except InputError as error:
            for problem in error.problems:
                print(f"error: {problem}", file=sys.stderr)
            sys.exit(EXIT_BAD_INPUT)
        except OSError as error:
            _report_system_error(error)
