# One package for the formats of earlier releases

## Problem

Support for releases 0.1.0 to 0.4.0 was spread over 22 files, including the compiled protocol core. `Layout.has_identities` was a
condition in nine of them. Each `resume` asked all hosts whether a release up to 0.3.0 had collected the run, and each
TCPCL session at a node with two listeners decoded every bundle to see whether it was in the wrong mailbox.

## Options

| Option | Result |
|---|---|
| One command or step that rewrites a whole run directory | Rejected on paper. `status`, `report` and a refused `resume` must read old files without writing, so conversion in memory is needed anyway. A store and its mirror must also keep identical frames. |
| Convert in memory on reading, and let the normal atomic write replace the file | Chosen for `run.json`, assignments and commits. It adds no state between old and new, so a crash needs no rule. |
| Write what an old assignment implies before it is replaced | Chosen for identities and the collector. Each write is atomic and idempotent, and the new assignment is the commit point. |
| Convert routing tables in `load_run_config` | Rejected: the audit calls that function, and must not import `protocol`. Nodes convert them. |
| Rewrite the headers of bundles for a shared TCPCL mailbox in each store | Impossible: only the first fragment names the external node. The destination sorts them, now only if the run's input is from such a release. |

Every paced epoch of an earlier release, on one machine too, now ends at the first `resume`. Nodes therefore never run in one,
which removed their exception from the required epoch.

One field remains, `Layout.epoch_format`, and only `migrations` reads it. Whether an old epoch has served depends on all hosts'
disks and on the run directory, so no single file can be converted without it, and a rebuilt directory gets it from the hosts.

## Costs

- A host with only mirrors cannot tell an interrupted stop of 0.3.0 from a collection. The launcher used to rule that out from the other
  hosts' markers. The host now records a collection, so `recv` refuses until `acknowledged/unknown` is deleted. Nothing is lost or repeated.
  In exchange, an interrupted collection of 0.4.0 or later no longer counts as a finished one.
- The hidden files of a killed `recv` of 0.3.0 or earlier are ignored, so its unacknowledged files are saved again under new names.

## What stays

- `describe_outdated_store`. The epoch record says which epoch is current, but not whether a disk was restored within it. Without the
  comparison, the model's schedule `run; back_up a; restore a; resume run a` fails (the defect "omitted commits").
- Readers that accept an older version without converting it: the ledger's Parquet files, the store's segment header, and fields with defaults.
- `DescribeMachine.protocol_version`, without which a daemon of 0.4.0 does not answer, and could not be named in the refusal.
