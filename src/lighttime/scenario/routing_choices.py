"""The values of the enumerated routing settings, which causes and remedies both try."""

from collections.abc import Iterator

from msgspec import inspect

from lighttime.plan.settings import RoutingSettings


def list_router_options(routing: RoutingSettings) -> Iterator[tuple[str, str]]:
    """Yield the default router's enumerated settings, with each other non-default value."""
    if routing.algorithm != RoutingSettings().algorithm:
        return
    info = inspect.type_info(type(routing))
    assert isinstance(info, inspect.StructType)
    for field in info.fields:
        if isinstance(field.type, inspect.LiteralType):
            values = set(field.type.values) - {getattr(routing, field.name), field.default}
            yield from ((field.name, value) for value in sorted(map(str, values)))
