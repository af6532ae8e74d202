"""`lighttime extract`."""

import os
from pathlib import Path
from typing import Annotated

import typer

from lighttime.cli.options import RunArgument
from lighttime.cli.receiving import collect_held_bundles, describe_report, print_saved
from lighttime.client import Bundle
from lighttime.client.conversion import Converter
from lighttime.client.inventory import Inventory
from lighttime.client.output_directory import OutputDirectory
from lighttime.cluster.manifest import read_manifest
from lighttime.plan.errors import InputError
from lighttime.scenario.run_config_files import load_run_config


def save_submissions(inventory: Inventory, converter: Converter, directory: Path) -> int:
    """Save the complete submissions, and return the number of corrupt ones."""
    identities = dict(enumerate(inventory.submissions, 1))
    bundles: list[Bundle] = []
    for number, identity in identities.items():
        if entry := inventory.describe_submission(identity, number):
            bundles.append(converter.build_bundle(entry, b""))
        else:
            print(f"{converter.format_bundle_id(*identity)}: not saved; some fragments are gone")
    with OutputDirectory(directory, f"extract/{os.getpid()}") as output:
        results = output.start_saving(
            bundles, lambda bundle: inventory.read_payload(identities[bundle.number])
        ).result()
        output.remove_staged(bundles)
    return print_saved(directory, bundles, results)


def extract_command(
    run_directory: RunArgument,
    output_directory: Annotated[
        Path, typer.Option("--out", metavar="DIR", help="Existing files are never replaced.")
    ],
) -> None:
    """Save the client bundles that an ended run still holds, and print its unread reports."""
    if not read_manifest(run_directory).closed_nodes:
        raise InputError(
            f"{run_directory}: the run has not ended; end it with `lighttime stop`, or use "
            "`lighttime recv`"
        )
    run_config = load_run_config(run_directory / "input")
    nodes = [] if run_config.speed is None else run_config.plan.nodes  # unpaced: no clients
    if nodes:
        collect_held_bundles(run_directory)
    converter = Converter(run_config)
    inventory = Inventory(run_directory, nodes)
    try:
        corrupt_count = save_submissions(inventory, converter, output_directory)
    except OSError as error:
        raise InputError(f"{output_directory}: {error.strerror}") from error
    for entry in inventory.reports.values():
        print(describe_report(converter.build_report(entry)))
    if not inventory.submissions and not inventory.reports:
        print(f"{run_directory} holds no client bundle and no unread report.")
    if corrupt_count:
        raise typer.Exit(1)
