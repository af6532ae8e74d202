"""Implementations that installed packages register as entry points, selected by name."""

from functools import cache
from pathlib import Path
from typing import Any, Final, NamedTuple

from lighttime.plan.errors import InputError


@cache
def _find_entry_points(group: str) -> dict[str, Any]:
    # Imported on demand: runs with built-in implementations do not need it.
    from importlib.metadata import entry_points

    return {entry_point.name: entry_point for entry_point in entry_points(group=group)}


class PluginGroup(NamedTuple):
    """An entry-point group. A name in `built_in_names` is never looked up in it."""

    group: str
    built_in_names: tuple[str, ...]

    def check_name(self, name: str) -> str:
        """Return `name`, or raise `InputError` if it is neither built in nor installed."""
        if name not in self.built_in_names and name not in _find_entry_points(self.group):
            names = ", ".join([*self.built_in_names, *sorted(_find_entry_points(self.group))])
            raise InputError(
                f"expected one of {names}, got {name!r}; "
                f"no installed package registers it in {self.group}"
            )
        return name

    def read_sources(self, name: str) -> list[bytes]:
        """Return the version and the code of the plugin `name`, unless it is built in or absent."""
        from importlib.util import find_spec

        if name in self.built_in_names or name not in _find_entry_points(self.group):
            return []
        entry_point = _find_entry_points(self.group)[name]
        paths: list[Path] = []
        if spec := find_spec(entry_point.module.partition(".")[0]):
            for directory in spec.submodule_search_locations or ():
                paths += sorted(Path(directory).rglob("*.py"))
            if not paths and spec.origin:
                paths.append(Path(spec.origin))
        version = f"{entry_point.value} {entry_point.dist and entry_point.dist.version}"
        return [version.encode(), *(path.read_bytes() for path in paths if path.is_file())]

    def load_factory(self, name: str) -> Any:
        """Return the object that an installed package registers as `name`."""
        entry_point = _find_entry_points(self.group)[self.check_name(name)]
        try:
            return entry_point.load()
        except (ImportError, AttributeError) as error:
            raise InputError(
                f"cannot load {name!r} of {self.group} from {entry_point.value}: {error}"
            ) from error


ROUTERS: Final = PluginGroup("lighttime.routers", ("balanced", "cgr", "sabr"))
TIMER_POLICIES: Final = PluginGroup("lighttime.timer_policies", ("fixed", "plan"))
LOSS_MODELS: Final = PluginGroup("lighttime.loss_models", ("poisson",))
