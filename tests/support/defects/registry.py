"""Defects that tests patch into the real core, and the audit checks that each must fail."""

import pytest

DEFECTS = []


def register_defect(make_case, *checks):
    """Register a function that patches in a defect, which must fail `checks` on `make_case()`."""

    def append_defect(inject_defect):
        DEFECTS.append(pytest.param(make_case, inject_defect, checks, id=inject_defect.__name__))
        return inject_defect

    return append_defect


class Patcher:
    def __init__(self, monkeypatch):
        self.replace_attribute = monkeypatch.setattr

    def wrap_function(self, owner, name, wrapper):
        """Replace a function with `wrapper`, whose first argument is the original function."""
        original = getattr(owner, name)
        self.replace_attribute(owner, name, lambda *arguments: wrapper(original, *arguments))

    def call_after(self, owner, name, callback):
        self.wrap_function(
            owner, name, lambda call, *arguments: (call(*arguments), callback(*arguments))[0]
        )
