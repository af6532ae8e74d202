# Two opposing files livelock in small relays on continuous links

- **Status:** Open.
- **Found by:** an independent tester of 3391a60, storage part (`storage14-continuous-link-eviction-livelock`).
- **Symptom:** On a fault-free chain with relays of 5 kB and endpoints of 50 kB, opposing files of 42,741 and 10,000 B do not arrive in 55 h. The audit passes.
  0.3.0 delivers them, but stalls in similar plans. Of 206 random such plans, 29 deliver neither file in 8.3 h.
- **Cause:** A relay holds one fragment of the claimed file, and has no space for a second even if it evicts all else. It evicts an opposing fragment nevertheless,
  and accepts it again seconds later, every 76 s. Its neighbor takes that for progress, and so never claims the storage of the destination.
- **Test:** `test_opposing_files_pass_two_small_relays_on_continuous_links` (expected failure).
