# A host that is restored after a failed resume is not detected (open)

- **Found by:** an independent tester of 46bd1a1, hosts part (`hosts16-restore-after-failed-resume`).
- **Symptom:** With `mirror = false`, a host lost its disk, and `resume` failed on the empty one. The host was then restored
  from a backup made before the clock started. The next `resume` continued from it, and accepted files were lost.
- **Cause:** The failed `resume` begins a new epoch. [The rollback check](restored-host-skips-fast-forward.md) examines only
  hosts of the current epoch, and `plan_epoch` accepts the old store because its identity has `required_epoch`.
- **Why it is open:** No fix was tried. The check would have to examine hosts of `required_epoch`. But that epoch is one that
  *may* have served: it can be assumed for lack of witnesses, or begun by a release without service records, and the layout
  does not keep the latter fact. A false alarm would block a sound run for good, and there was no time to test those cases.
- **Test:** `test_host_restored_after_a_failed_resume_fails_the_run` (xfail).
