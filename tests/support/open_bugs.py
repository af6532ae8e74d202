"""Support for the expected failures of open bugs."""

import pytest


def require_setup(condition, description):
    """Fail the test. Unlike an `assert`, this never counts as its expected failure."""
    if not condition:
        pytest.fail(f"the setup requires that {description}")
