# Readers of a rehearsal used its input without its commands

- **Found by:** an independent test of aabbd0fe, operator and clients parts. Cases: `operator-audit-needs-command-log`,
  `clients-export-omits-hosts-changes`.
- **Symptom:** `audit` of an archived `ledger/` and `input/` reported broken promises. `control export` in a directory without a
  launcher wrote a scenario without the changes that the hosts had.
- **Cause:** Every reader trusted `control/commands.json`, which has no checksum, may lag behind the hosts, and counts as empty if it is missing.
- **Fix:** The first ledger file has the commands in its metadata, under its checksum, and `read_run_commands` prefers them. For a run in
  progress on several hosts, `fetch_commands` asks the voters, and refuses without a majority.
- **Gap in the first fix:** An independent test (`damaged-archive-omits-changes`) damaged that file in an archive. Readers that run no
  audit took it for a run without commands. They now refuse a paced run that has neither that file nor a log.
- **Rejected:** A file in `ledger/`, whose absence would again mean no commands. One in `input/`, whose checksums name the saved changed inputs.
- **Cost:** `control export`, `whatif`, `passes` and `sweep` of an unfinished paced run on several hosts need a majority of its voters.
  A ledger of 0.5.0 has no commands, so its archive needs `control/commands.json`.
- **Tests:** `test_ledger_and_input_of_a_rehearsal_have_its_commands` and
  `test_export_has_the_changes_that_only_the_hosts_have_or_is_refused` in `tests/cluster/test_apply.py`.
