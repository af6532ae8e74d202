# A host that is restored after a failed resume was not detected

- **Found by:** an independent tester of 46bd1a1, hosts part (`hosts16-restore-after-failed-resume`).
- **Symptom:** With `mirror = false`, a host lost its disk, and `resume` failed on the empty one. The host was then restored
  from a backup made before the clock started. The next `resume` continued from it, and accepted files were lost.
- **Cause:** The failed `resume` begins a new epoch. [The rollback check](restored-host-skips-fast-forward.md) examines only
  hosts of the current epoch, and `plan_epoch` accepts the old store because its identity has `required_epoch`.
- **Fix:** [Another host records each store's confirmed frame](../confirmed-sequence.md), whatever the epoch, and the rollback
  check is gone. Extending that check was rejected: the required epoch only *may* have served, and a false alarm is permanent.
- **Test:** `test_host_restored_after_a_failed_resume_fails_the_run`.
