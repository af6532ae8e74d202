# A replacement machine got the old machine's default directory

- **Found by:** an independent test, hosts part. It was a regression of 4488c5ad.
- **Symptom:** `resume --hosts` exited with 2 if a host kept its name, had no `directory`, and its new login could not create the old default one.
- **Cause:** The recorded directory was applied although the address, port or `ssh` had changed.
- **Fix:** If such a host's daemon cannot start there, it starts in its own default directory. A failure of OpenSSH itself does not cause that.
- **Rejected:** Dropping the recorded directory whenever those keys change: the same machine at a new address would come back empty.
- **Test:** `test_replacement_machine_uses_its_own_default_directory` in `tests/cluster/test_former_ssh_hosts.py`.
