# A full disk during `control apply` ended the coordinator

- **Found by:** The history check, with `--daemons 3 --commands --seed 771302`.
- **Symptom:** The coordinator exited with `InputError`, and restarted. The run continued.
- **Cause:** The builder of a changed input exited at its first failed write. Also, `np.save` reports a partial write to a real file
  without an `errno`, so no caller could recognize a full disk.
- **Fix:** The builder builds the input once, and retries the write as a store does. After the same timeout, its parent raises
  `DiskFullError`. The creation of `builder.lock` waits too. Arrays are written through Python's `write`, which sets `errno`.
- **Cost:** NumPy copies each array in chunks of 16 MiB while it writes. This was not measured.
- **Test:** `tests/cluster/test_changed_input_full_disk.py`.
