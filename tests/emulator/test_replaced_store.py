from types import SimpleNamespace

from lighttime.emulator import recomputation
from lighttime.store.interface import Recovery
from lighttime.store.memory import MemoryStore


def test_replaced_store_keeps_its_time_over_a_second_restart(tmp_path, monkeypatch):
    context = SimpleNamespace(node=0, frame_directory=tmp_path, store_directory=tmp_path / "store")
    states = (
        SimpleNamespace(time=time, confirmed_time=-1, is_new=not time, values={})
        for time in (900, 0)
    )
    monkeypatch.setattr(recomputation, "recover_store", lambda _: (MemoryStore(), Recovery([])))
    monkeypatch.setattr(recomputation, "DurableState", lambda _: next(states))
    log = SimpleNamespace(end_time=0)
    assert [recomputation.open_unpaced_store(context, log)[1:] for _ in range(2)] == [
        (900, 900)
    ] * 2
