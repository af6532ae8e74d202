# Each change converted all earlier revisions again

- **Case:** `scale-changes-load-quadratically`.
- **Found by:** an independent test of aabbd0fe, scale part.
- **Symptom:** `check` of a Halcyon week took 3, 21 and 74 CPU seconds with 0, 100 and 200 cancellations.
- **Cause:** Each change merged the contacts of all revisions, allocated their antennas and shifted them by `start`. Each past sample compared the plans of all earlier changes. The saved input repeated all earlier revisions and faults in each branch.
- **Fix:** Unchanged revisions are reused, a merge continues from a cached prefix, and a saved branch omits what the previous one has. Such an input has format version 4. [Figures](../linear-costs.md).
- **Remains:** The cost of a change still grows with the later `[[plan_updates]]`, each of which it edits. With an error model, it also grows with the earlier changes that add passes. [Planning a contended revision](open-revisions-repeat-the-past.md) grows with all earlier ones.
- **Test:** `tests/scenario/test_scaling.py`.
