"""`lighttime extract`."""

import contextlib
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import typer

from lighttime.cli.options import RunArgument
from lighttime.cli.receiving import collect_held_bundles, describe_report, print_saved
from lighttime.client import Bundle
from lighttime.client.conversion import Converter
from lighttime.client.ended_mailbox import Identity
from lighttime.client.held_bundles import is_export_readable
from lighttime.client.inventory import Inventory
from lighttime.client.output_directory import OutputDirectory
from lighttime.cluster.launch.epoch_change import describe_missing_majority
from lighttime.cluster.launch.held_collection import fetch_held_bundles, list_diverged_exports
from lighttime.cluster.launch.status import poll_run
from lighttime.cluster.manifest import Manifest, read_manifest
from lighttime.plan.errors import InputError, group_messages
from lighttime.plan.model import Node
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


def save_inventories(
    inventories: list[Inventory], converter: Converter, output: OutputDirectory
) -> int:
    """Save each submission from the first inventory that has it. Return how many are not intact."""
    unsaved_count = 0
    # Histories that have diverged reuse an identity, but not with its creation time.
    saved_keys: set[tuple[Identity, int]] = set()
    for inventory in inventories:
        keys = {
            identity: (identity, entry.created)
            for identity in inventory.submissions
            if (entry := inventory.describe_submission(identity, 0))
        }
        for identities in inventory.number_submissions().values():
            pending = {
                n: item for n, item in identities.items() if keys.get(item) not in saved_keys
            }
            unsaved_count += save_submissions(inventory, pending, converter, output)
        saved_keys.update(keys.values())
    return unsaved_count


def describe_unended_run(run_directory: Path, manifest: Manifest) -> str:
    """Say why the run cannot end by itself, or raise InputError if it can."""
    failure = manifest.failure
    if not failure:  # only a launcher copies a host's failure to `run.json`
        latest, _, statuses = poll_run(run_directory)
        failures = (status.failure for status in statuses if status.epoch == latest.layout.epoch)
        failure = next(filter(None, failures), "")
    consequence = "so a store may be outdated and bundles may be missing"
    if failure:
        return f"the run has failed, {consequence}: {failure}"
    if problem := describe_missing_majority(run_directory, manifest):
        return f"the run has not ended and cannot be verified, {consequence}: {problem}"
    raise InputError(
        f"{run_directory}: the run has not ended; end it with `lighttime stop`, or use "
        "`lighttime recv`"
    )


def load_inventories(
    resources: contextlib.ExitStack, run_directory: Path, manifest: Manifest, nodes: Sequence[Node]
) -> list[Inventory]:
    """Return the run's inventory, and then one for each history that a rollback has undone.

    Only the exports of closed stores go to RUN/held; the others last until `resources` close.
    """
    if not manifest.layout.hosts:
        return [Inventory(run_directory, nodes)]
    indexes = list(range(len(nodes)))
    if manifest.closed_nodes:
        collect_held_bundles(run_directory, indexes)
        indexes = [node for node in indexes if not is_export_readable(run_directory, node)]
        if not indexes:
            return [Inventory(run_directory, nodes)]
    temporary = tempfile.TemporaryDirectory(prefix="extract-", dir=run_directory)
    directory = Path(resources.enter_context(temporary))
    if not manifest.closed_nodes:
        collect_held_bundles(run_directory, indexes, directory)
        return [Inventory(path, nodes) for path in (directory, *list_diverged_exports(directory))]
    fetch_held_bundles(run_directory, indexes, directory)  # the hosts' errors are printed above
    return [Inventory(run_directory, nodes, directory)]


def extract_command(
    run_directory: RunArgument,
    output_directory: Annotated[
        Path, typer.Option("--out", metavar="DIR", help="Existing files are never replaced.")
    ],
) -> None:
    """Save the client bundles that an ended or failed run holds, and print its unread reports."""
    manifest = read_manifest(run_directory)
    reason = "" if manifest.closed_nodes else describe_unended_run(run_directory, manifest)
    run_config = load_run_config(run_directory / "input")
    nodes = [] if run_config.speed is None else run_config.plan.nodes  # unpaced: no clients
    converter = Converter(run_config)
    with contextlib.ExitStack() as resources:
        inventories = load_inventories(resources, run_directory, manifest, nodes)
        inventory = inventories[0]
        if nodes and len(inventory.problems) == len(nodes):
            raise InputError(*group_messages(inventory.problems))
        mailbox_name = f"{manifest.layout.run_id}/extract"
        output = resources.enter_context(OutputDirectory(output_directory, mailbox_name))
        output.forget_acknowledged(sys.maxsize)  # each call saves all bundles
        unsaved_count = save_inventories(inventories, converter, output)
    for entry in inventory.reports.values():
        print(describe_report(converter.build_report(entry)))
    # No store of a failed run is closed.
    problems = inventory.problems + (inventory.outdated_stores if manifest.closed_nodes else [])
    for problem in group_messages(problems):
        print(f"error: {problem}", file=sys.stderr)
    if reason:
        print(f"error: {reason}", file=sys.stderr)
    if unsaved_count or problems or reason:
        raise typer.Exit(1)
    if not inventory.submissions and not inventory.reports:
        print(f"{run_directory} holds no client bundle and no unread report.")
