# A moved node did not ask a mirror that was added after the epoch was planned

- **Found by:** An independent test of aabbd0fe, history and stores parts: `history-failover-ignores-own-mirror`,
  `stores-resume-ignores-own-mirror`. K88 has the same message and fault mix.
- **Symptom:** After one broken link, the run failed with "may lack confirmed log frames", although all disks were intact.
- **Cause:** The old nodes run while the next epoch is planned, and can add a mirror. The node knew only the planned mirrors and the spares,
  which exclude its own host and hosts with `voter_only`, and are empty in an epoch of two hosts.
- **Fix:** Until its epoch has served, a node knows all hosts (`list_unplanned_mirror_hosts`), and asks those that a log names.
  If an epoch omits a node's host and another one, the new mirror could be there. Its hosts are then deactivated, and read again, before the proposal.
- **Rejected on paper:** Always ending the old nodes before the last inventory. The plan would be exact, but a proposal that then loses its
  vote or is refused would have stopped a sound run.
- **Cost:** An epoch that omits two hosts reads the logs twice.
- **Test:** `tests/emulator/test_mirror_quorum.py`: `test_moved_node_asks_the_unplanned_mirror_on_its_own_host`; the model's rules "unplanned mirror" and "omitted spare".
  Without the first, `--mirror-changes --failover` reports `failure` in 3 of 600 schedules.
