# Ctrl-C was ignored in a callback

- **Found by:** an independent tester of 3ea0a05, clients part.
- **Symptom:** `recv` continued after a Ctrl-C that arrived in a callback of llvmlite.
- **Cause:** Python prints and ignores exceptions in ctypes callbacks and finalizers.
- **Fix:** Every command repeats SIGINT 50 ms after an ignored `KeyboardInterrupt`.
- **Cost:** None.
- **Test:** `test_interrupt_in_a_callback_ends_the_command`
