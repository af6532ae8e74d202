"""Samples with the link timing of other DTN software."""

from dataclasses import dataclass

from msgspec import structs

from lighttime.replay.samples import SampleModel
from lighttime.replay.worker import Trial, build_trial_model
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import TableBuilder
from lighttime.scenario.run_config import RunConfig
from lighttime.tuner.export.variants import list_variants
from lighttime.tuner.search.targets import TARGET_MODELS, Target, build_target_config


@dataclass(frozen=True)
class TargetSampleModel(SampleModel):
    target: Target = "lighttime"
    budgets: tuple[int, ...] = ()  # by node: the stated storage, which the trials do not enforce

    def resolve_scenario(
        self,
        scenario: Scenario,
        variant_index: int | None,
        build_tables: TableBuilder | None = None,
    ) -> RunConfig:
        """`variant_index` is an index in `list_variants`."""
        if self.target not in TARGET_MODELS:
            return super().resolve_scenario(scenario, variant_index, build_tables)
        has_waits = True
        if variant_index is not None:
            variant = list_variants(scenario)[variant_index]
            scenario, has_waits = variant.scenario, variant.has_waits
        return build_target_config(scenario, scenario.settings, self.target, has_waits)


def get_target(model: SampleModel) -> Target:
    return model.target if isinstance(model, TargetSampleModel) else "lighttime"


def get_budgets(model: SampleModel) -> tuple[int, ...]:
    return model.budgets if isinstance(model, TargetSampleModel) else ()


def list_variant_trials(model: SampleModel, trials: list[Trial]) -> list[tuple[Trial, str]]:
    """Return each of `trials` in each variant of the model's target, with its condition."""
    return [
        (structs.replace(trial, variant_index=index), variant.condition)
        for trial in (trials if get_target(model) in TARGET_MODELS else ())
        for index, variant in enumerate(
            list_variants(build_trial_model(model, trial).build_scenario(trial.sample))
        )
    ]
