# The patch of mypyc's deallocators could miss in silence (K32)

- **Found by:** a review of 8896c97 (compilation.md).
- **Symptom:** None yet: a later mypy with other generated code would have built a package that
  corrupts its heap.
- **Cause:** `setup.py` applied a regular expression without checking that it matched.
- **Fix:** The build fails unless it finds a deallocator of an acyclic class, and every trashcan is
  either removed or in the deallocator of a tracked class.
- **Cost:** None.
- **Test:** `tests/test_build_patch.py`.
