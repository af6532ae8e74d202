"""Runs an export in ION or HDTN behind `lighttime links`, and requires delivery on time."""

import argparse
import shutil
import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

from lighttime.analysis.summary import SUMMARY_FILE_NAME
from lighttime.links.summary import LinksSummary


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `links`.")
    parser.add_argument("scenario", type=Path)
    parser.add_argument("tuned", type=Path, help="the output directory of `lighttime tune`")
    parser.add_argument("target", choices=("ion", "hdtn"))
    parser.add_argument("--keep", type=Path, help="a new directory for the results and logs")
    arguments, options = parser.parse_known_args()
    # In memory: ION rewrites a log file for each segment, so a busy disk limits its link rate.
    with TemporaryDirectory(dir="/dev/shm") as directory:
        options += ["--export", arguments.tuned / arguments.target, "--out", directory]
        command = [sys.executable, "-m", "lighttime", "links", arguments.scenario, *options]
        status = subprocess.call([*command, "--require-delivery"])
        if arguments.keep:
            shutil.copytree(directory, arguments.keep)
        if status:
            return 1
        text = Path(directory, SUMMARY_FILE_NAME).read_text()
    return int(msgspec.json.decode(text, type=LinksSummary).comparison.late > 0)


if __name__ == "__main__":
    sys.exit(main())
