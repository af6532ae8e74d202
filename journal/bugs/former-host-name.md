# A host could not return to its former address

- **Found by:** an independent tester of be7c260, hosts part (`hosts2-address-returns-refused`).
- **Symptom:** `resume --hosts` refused it. The rules for replicas had introduced this.
- **Cause:** The names of former hosts counted as taken.
- **Fix:** Only those of current or listed hosts do. Replicas are judged by their epochs, whatever
  the name.
- **Cost:** None.
- **Test:** `tests/cluster/test_epochs.py`, `test_disk_may_return_to_its_former_name`.
