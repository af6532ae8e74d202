import pytest

from lighttime.tuner import session
from lighttime.tuner.search import stages


@pytest.fixture(autouse=True)
def reduce_sample_counts(monkeypatch):
    monkeypatch.setattr(stages, "SCREENING_SAMPLE_COUNT", 1)
    monkeypatch.setattr(session, "SEARCH_SAMPLE_COUNT", 3)
    monkeypatch.setattr(session, "DIAGNOSIS_SAMPLE_COUNT", 2)
    monkeypatch.setattr(session, "VALIDATION_SAMPLE_COUNT", 4)
