# Opposing files on chains of small stores can deliver less than in 0.3.0

- **Status:** Open.
- **Found by:** a developer's comparison with 8896c97 ([early-link-end-disables-eviction.md](early-link-end-disables-eviction.md)).
- **Symptom:** Of 600 random fault-free chains with relays of 10 to 40 kB, a file of 55 to 97 kB, opposing
  traffic and links that end early, 52 deliver less than in 8896c97, some of them nothing, and 73 deliver more.
  The sum is 6% higher. All pass the audit.
- **Tests:** `tests/protocol/test_opposing_files.py` (expected failures; 8896c97 passes them).
