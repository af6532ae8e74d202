"""`lighttime extract`."""

import contextlib
import sys
import tempfile
from pathlib import Path
from typing import Annotated

import typer

from lighttime.cli.options import RunArgument
from lighttime.cli.receiving import collect_held_bundles, describe_report, print_saved
from lighttime.client import Bundle
from lighttime.client.conversion import Converter
from lighttime.client.ended_mailbox import Identity
from lighttime.client.inventory import Inventory
from lighttime.client.output_directory import OutputDirectory
from lighttime.cluster.launch.epoch_change import describe_missing_majority
from lighttime.cluster.manifest import read_manifest
from lighttime.plan.errors import InputError, group_messages
from lighttime.scenario.run_config_files import load_run_config


def save_submissions(
    inventory: Inventory,
    identities: dict[int, Identity],
    converter: Converter,
    output: OutputDirectory,
) -> int:
    """Save one endpoint's submissions, given by number. Return how many have no intact copy."""
    bundles: list[Bundle] = []
    for number, identity in identities.items():
        if entry := inventory.describe_submission(identity, number):
            bundles.append(converter.build_bundle(entry, b""))
        else:
            print(f"{converter.format_bundle_id(*identity)}: not saved; some fragments are gone")
    results = output.start_saving(
        bundles, lambda bundle: inventory.read_payload(identities[bundle.number])
    ).result()
    output.remove_saved_records(bundles)
    return len(identities) - len(bundles) + print_saved(output.path, bundles, results)


def extract_command(
    run_directory: RunArgument,
    output_directory: Annotated[
        Path, typer.Option("--out", metavar="DIR", help="Existing files are never replaced.")
    ],
) -> None:
    """Save the client bundles that an ended or failed run holds, and print its unread reports."""
    manifest = read_manifest(run_directory)
    failure = ""
    if not manifest.closed_nodes:
        failure = manifest.failure or describe_missing_majority(run_directory, manifest)
    if not manifest.closed_nodes and not failure:
        raise InputError(
            f"{run_directory}: the run has not ended; end it with `lighttime stop`, or use "
            "`lighttime recv`"
        )
    run_config = load_run_config(run_directory / "input")
    nodes = [] if run_config.speed is None else run_config.plan.nodes  # unpaced: no clients
    converter = Converter(run_config)
    with contextlib.ExitStack() as resources:
        directory = run_directory
        if manifest.layout.hosts and not manifest.closed_nodes:
            temporary = tempfile.TemporaryDirectory(prefix="extract-", dir=run_directory)
            directory = Path(resources.enter_context(temporary))
        collect_held_bundles(run_directory, range(len(nodes)), directory)
        inventory = Inventory(directory, nodes)
        if nodes and len(inventory.problems) == len(nodes):
            raise InputError(*group_messages(inventory.problems))
        mailbox_name = f"{manifest.layout.run_id}/extract"
        output = resources.enter_context(OutputDirectory(output_directory, mailbox_name))
        output.forget_acknowledged(sys.maxsize)  # each call saves all bundles
        unsaved_count = sum(
            save_submissions(inventory, identities, converter, output)
            for identities in inventory.number_submissions().values()
        )
    for entry in inventory.reports.values():
        print(describe_report(converter.build_report(entry)))
    # No store of a failed run is closed.
    problems = inventory.problems + (inventory.outdated_stores if manifest.closed_nodes else [])
    for problem in group_messages(problems):
        print(f"error: {problem}", file=sys.stderr)
    if not manifest.closed_nodes:
        message = "the run has failed, so a store may be outdated and bundles may be missing"
        print(f"error: {message}: {failure}", file=sys.stderr)
    if unsaved_count or problems or not manifest.closed_nodes:
        raise typer.Exit(1)
    if not inventory.submissions and not inventory.reports:
        print(f"{run_directory} holds no client bundle and no unread report.")
