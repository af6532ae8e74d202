"""The patch that `setup.py` applies to the C code of mypyc."""

import runpy
from pathlib import Path

import pytest

TRASHCAN = "    CPy_TRASHCAN_BEGIN(self, A_dealloc)\n    clear(self);\n    CPy_TRASHCAN_END(self)\n"
ACYCLIC = f"static void\nA_dealloc(A *self)\n{{\n{TRASHCAN}}}\n"
TRACKED = ACYCLIC.replace("{\n", "{\n    PyObject_GC_UnTrack(self);\n")


@pytest.fixture
def patch_text(tmp_path, monkeypatch):
    monkeypatch.setattr(pytest.importorskip("setuptools"), "setup", lambda **_: None)
    script = runpy.run_path(str(Path(__file__).parents[1] / "setup.py"))

    def patch_text(text):
        (tmp_path / "module.c").write_text(text)
        script["remove_acyclic_trashcans"]([tmp_path / "module.c"])
        return (tmp_path / "module.c").read_text()

    return patch_text


def test_only_acyclic_classes_lose_their_trashcan(patch_text):
    assert patch_text(TRACKED + ACYCLIC) == TRACKED + ACYCLIC.replace(
        TRASHCAN, "    clear(self);\n"
    )


@pytest.mark.parametrize(
    "text",
    [
        TRACKED,
        ACYCLIC.replace("CPy_", "Py_"),
        ACYCLIC + ACYCLIC.replace("static void\n", "static void "),
    ],
)
def test_unrecognized_code_fails_the_build(patch_text, text):
    with pytest.raises(RuntimeError, match="cannot be patched"):
        patch_text(text)
