# Keeping a store's confirmed sequence number outside the store

## Problem

Three hosts with `mirror = false`: the source's host was backed up, accepted a file, lost power and was restored. The
file was gone, and `stop` exited with 0. Both watermarks were on the restored disk, and the launcher's rollback check
saw only backups from before the clock's start, and only until the next epoch. A restored disk has the same bytes as
one that crashed at the time of the backup, so no local check can work.

## Options

| Option | Verdict |
|---|---|
| The launcher or the daemons poll each store's number | Rejected: a commit is confirmed before the next poll, and that is the one that gets lost. |
| The number in the epoch record | Rejected: a consensus round per commit, in a daemon whose restart must not stop nodes. |
| A majority of all hosts records it | Rejected: a session per node and host. A store that cannot trust its own disk must hear from a majority of the *others*, which with three hosts is both, so restarts would wait instead of commits. |
| The witness syncs in parallel with the store, as a mirror does | Rejected: after a power loss the witness would be ahead of a sound store, and could not supply the frame. |
| **One witness per host, in its mirror server, after the local sync** | Chosen. It reuses the sessions, retries, fencing and error reports of mirrors. |

None of the rejected options was built.

- **A number alone is not enough.** A restored store that no witness stops reuses the numbers, so a client that returns later
  would find its number present. A `FrameId` adds the nonce of the writing incarnation. That also makes the witness's update a
  compare-and-set, so two running copies of a store cannot both confirm, without a mirror's terms and `owner` file.
- **Only frames that record a confirmed one are witnessed.** A later epoch may discard a store without any, and a
  false alarm is permanent. A fast-forward therefore waits for its witness only when a store opens.
- **A ring, not the spread of `choose_mirror_host`.** That function depends on the order of the hosts file, which `resume` may
  change. With a spread, two restored hosts can also be each other's witnesses while a third survives.
- **The evidence is sealed in the store's watermark.** A recorded failure alone is cleared by the next `resume`. At first only a
  client's frame was sealed; the replica model then passed a detected rollback by omitting the witness from that `resume`.
- **Former witnesses are asked too.** The model's other counterexample restored a host that mirrored itself beside a voter, and
  resumed with a new mirror, so that nobody asked the voter. Asking all hosts in every run would cost a session per node and
  host, so the layout's `had_witnessed_mirrors` marks the runs that need it.
- **`store_version` has a checksum over the run ID,** because truncated text would fail a sound run for good.
- **`recv` deletes its version when it succeeds.** Users list `--out` and expect only their files. An extended attribute would
  be invisible, but some file systems lack them, and ext4 has about 4 kB for all of a directory's.

## What was deleted, and a wrong guess

The launcher's rollback check is gone, and a store with a witness no longer writes the synced `watermark` in its directory.
On one machine, the two watermarks were first merged into one synced file in `control/`. That lost a case which two files
detect, an old `control/` together with a corrupt last frame, and needed a migration. Both stay there.

## Cost

`benchmarks/submission_latency.py`: single 200 B submissions, three daemons on one 32-core machine with a load
average of 30 to 56, uncompiled, in seven alternating pairs. The witness's round trip and sync replace the watermark's sync.

| `mirror = false` | p50 of each run, ms | Median p50 | Median p99 |
|---|---|---|---|
| Before | 2.79, 5.59, 2.76, 3.69, 3.78, 3.55, 3.14 | 3.55 | 14.9 |
| After | 3.66, 3.71, 4.03, 6.22, 4.84, 4.02, 4.97 | 4.03 | 17.6 |

The median difference within a pair is 1.1 ms; a real network adds its round trip. One run with mirrors had 4.46 ms, so `mirror = false`
now saves disk space and bandwidth, but little latency for small submissions. Each witnessed node costs a process on its
witness's host, and its commits wait while that host is down. An unpaced run has no witness, watermark or mirror server.
