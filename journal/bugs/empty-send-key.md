# `send --key ''` acted as a key

- **Found by:** an independent tester of dd7be1a, clients part.
- **Symptom:** With an unset shell variable as the key, a second `send` of a path was skipped or refused.
- **Cause:** `send` checked only non-empty keys, and appended the path before the API checked it.
- **Fix:** An empty key is refused, as in the API.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_send_refuses_an_empty_key`.
