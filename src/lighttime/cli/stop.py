"""`lighttime stop`."""

from lighttime.cli.launching import launch_and_report
from lighttime.cli.options import RunArgument
from lighttime.cluster.launch.launcher import Launcher


def stop_command(
    run_directory: RunArgument,
) -> None:
    """End a run at its current plan time and audit it. This is final, not a pause."""
    launch_and_report(Launcher(run_directory), Launcher.stop_run)
