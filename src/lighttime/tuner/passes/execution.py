"""Searches for a request and a release, and verifies them on unseen samples."""

import math
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Final

from msgspec import structs

from lighttime.plan.errors import InputError
from lighttime.replay.log import lock_output_directory
from lighttime.replay.runner import Observer, OutOfTimeError, open_runner
from lighttime.replay.samples import SampleModel
from lighttime.scenario.branch_input import parse_branch_time
from lighttime.scenario.branch_samples import describe_actual_contacts
from lighttime.scenario.branches import get_base_scenario
from lighttime.scenario.model import Scenario
from lighttime.tuner.passes.candidates import CandidateSource, read_candidates
from lighttime.tuner.passes.effects import list_request_cases, measure_releases, measure_requests
from lighttime.tuner.passes.inventory import PassInventory, Track
from lighttime.tuner.passes.release import ReleaseSearch
from lighttime.tuner.passes.request import MIN_ON_TIME_SHARE, RequestSearch
from lighttime.tuner.passes.result import (
    BASELINE_NAME,
    COMBINED_NAME,
    RELEASE_NAME,
    REQUEST_NAME,
    PassesOptions,
    PassesResult,
    PassesSummary,
)
from lighttime.tuner.passes.shortlist import Shortlist
from lighttime.tuner.passes.text import count_on_time, extend_page
from lighttime.tuner.passes.trials import Case, PassTrials, Tracks
from lighttime.tuner.scenario_source import load_scenario_or_run
from lighttime.tuner.trials.remote import bind_hosts
from lighttime.tuner.whatif.execution import has_random_replays, list_products, summarize_trials
from lighttime.tuner.whatif.output import OUTPUT_NAMES, check_option_names, write_outputs
from lighttime.tuner.whatif.page import build_page
from lighttime.tuner.whatif.periods import list_periods
from lighttime.tuner.whatif.present import resolve_present
from lighttime.tuner.whatif.result import WhatIfResult

SUMMARY_NAME: Final = "passes.json"
RELEASE_SHARE: Final = 0.3  # of the budget, which the search for a request leaves


@dataclass
class _Selection:
    request: RequestSearch
    seeds: list[int]  # to which neither the request nor the release was fitted
    released: Tracks = ()
    tested_release_count: int = 0
    is_finished: bool = True

    def list_options(self) -> dict[str, tuple[Tracks, Tracks]]:
        requested, released = self.request.tracks, self.released
        options = {BASELINE_NAME: (Tracks(), Tracks())}
        if requested:
            options[REQUEST_NAME] = requested, ()
        if released:
            options[RELEASE_NAME] = (), released
        if requested and released:
            options[COMBINED_NAME] = requested, released
        return options


def _select_passes(
    trials: PassTrials,
    candidates: list[Track],
    releasable: list[Track],
    parameters: PassesOptions,
    is_random: bool,
) -> _Selection:
    runner, own_case = trials.runner, Case(trials.own_seed)
    deadline = time.monotonic() + parameters.budget_seconds
    seeds = trials.draw_seeds(parameters.seed_count if is_random else 1)
    runner.idle_trials = [trials.create_trial(Case(seed)) for seed in seeds]
    with runner.run_in_background([trials.create_trial(own_case)]):
        config, count = trials.build_config(own_case), parameters.max_release_count
        shortlist = Shortlist(config.plan, config.settings, config.actual, candidates)
        if len(releasable) > count > 0:
            planned = Shortlist(config.plan, config.settings, config.plan.contacts, releasable)
            releasable = planned.rank_releases()
    releasable = releasable[:count]
    runner.idle_trials += [
        trials.create_trial(own_case._replace(released=(track,))) for track in releasable
    ]
    selection = _Selection(request := RequestSearch(trials, shortlist), seeds)
    runner.deadline = deadline - RELEASE_SHARE * parameters.budget_seconds * bool(releasable)
    try:
        if candidates:
            request.fit_own_sample()
        if candidates and is_random:
            request.drop_incidental_passes(seeds)
            selection.seeds = request.enlarge_request(seeds)
    except OutOfTimeError:
        selection.is_finished = False
        if len(request.fitted_seeds) > 1:
            selection.seeds = trials.draw_seeds(len(seeds))
    runner.deadline, runner.idle_trials = deadline, []
    try:
        search = ReleaseSearch(trials, request.tracks)
        tracks = search.rank_passes(releasable)
        selection.tested_release_count = len(releasable)
        selection.released, selection.seeds = search.find_release(tracks, selection.seeds)
    except OutOfTimeError:
        selection.is_finished = False
    runner.deadline = math.inf
    return selection


def _summarize_passes(
    trials: PassTrials,
    selection: _Selection,
    comparison: WhatIfResult,
    counts: tuple[int, int],
    effect_seeds: list[int],
) -> PassesSummary:
    """`counts` are those of the candidates, and of the passes that are eligible for release."""
    options, requested = comparison.summary, selection.request.tracks
    before, after = trials.measure_cases([Case(trials.own_seed), Case(trials.own_seed, requested)])
    name = REQUEST_NAME if requested else BASELINE_NAME
    option = next(item for item in options.options if item.name == name)
    is_reliable = count_on_time(option) / len(option.samples) >= MIN_ON_TIME_SHARE
    return PassesSummary(
        scenario=options.scenario,
        at_s=options.at_s,
        past_seed=options.past_seed,
        is_random=options.is_random,
        meets_deadlines=after.is_on_time and is_reliable,
        is_finished=selection.is_finished,
        own_missed_count=before.missed_count,
        own_missed_count_with_request=after.missed_count,
        candidate_count=counts[0],
        releasable_count=counts[1],
        tested_release_count=selection.tested_release_count,
        request=measure_requests(trials, requested, effect_seeds),
        release=measure_releases(trials, selection.released),
        options=options.options,
        warnings=options.warnings,
    )


def plan_passes(
    scenario: Scenario | Path | str,
    output_directory: Path | str,
    candidates: CandidateSource | None = None,
    parameters: PassesOptions | None = None,
    observer: Observer | None = None,
) -> PassesResult:
    """Do what `lighttime passes` does. `candidates` is a plan file or a table of contacts."""
    parameters, observer = parameters or PassesOptions(), observer or Observer()
    at = resolve_present(scenario, parameters.at)
    if not isinstance(scenario, Scenario):
        scenario = load_scenario_or_run(scenario)
    inventory = PassInventory(scenario, parse_branch_time(scenario, at))
    periods = list_periods(scenario.plan, parameters.period)
    tracks, warnings = read_candidates(candidates, inventory)
    try:
        releasable = inventory.list_releasable(parameters.release_links)
    except InputError as error:
        raise InputError(f"--release {parameters.release_links}: {error}") from error
    warnings = scenario.warnings + describe_actual_contacts(scenario, inventory.time) + warnings
    products = list_products(scenario, parameters.seed_count)
    warnings += products.describe_uncounted()
    for warning in warnings:
        observer.show_message(f"warning: {warning}")
    is_random = has_random_replays(scenario, [inventory.build_change(tracks)])
    workers = parameters.job_count, bind_hosts(parameters.hosts_path), parameters.executor
    directory = Path(output_directory)
    check_option_names(
        scenario, directory, (BASELINE_NAME, REQUEST_NAME, RELEASE_NAME, COMBINED_NAME)
    )
    with lock_output_directory(directory, "passes", (SUMMARY_NAME, *OUTPUT_NAMES)):
        with open_runner(SampleModel(scenario), directory, observer, *workers) as runner:
            trials = PassTrials(runner, inventory)
            selection = _select_passes(trials, tracks, releasable, parameters, is_random)
            seeds, options = selection.seeds, selection.list_options()
            effect_seeds = selection.request.fitted_seeds + seeds * is_random
            groups = [[Case(seed, *sets) for seed in seeds] for sets in options.values()]
            effect_groups = list_request_cases(selection.request.tracks, effect_seeds)
            trials.label = "Measuring the result"
            trials.replay_cases([case for cases in groups + effect_groups for case in cases])
            changes = [
                structs.replace(inventory.build_change(*sets), description=name)
                for name, sets in options.items()
            ]
            comparison = summarize_trials(
                *(scenario, products, periods, changes, seeds, [*map(trials.replay_cases, groups)]),
                *(warnings, directory, runner.replay_count),
            )
            counts = len(tracks), len(releasable)
            summary = _summarize_passes(trials, selection, comparison, counts, effect_seeds)
        page = build_page(comparison, get_base_scenario(scenario).plan, periods.unit)
        write_outputs(
            comparison, scenario, changes, lambda: extend_page(page, summary), SUMMARY_NAME, summary
        )
    return PassesResult(
        summary, comparison.products, comparison.volumes, directory, runner.replay_count
    )
