# Changing a run's hosts

## Problem

Ten cases of an independent test of aabbd0fe had two causes. Callers read `layout.hosts`, although removed and omitted hosts keep replicas and
captures. And `resume --hosts` compared three properties of its file with the record, and dropped the others. The worst results were 5 of 8 and
5 of 5 accepted files lost. The options below were judged by reading the code; only the chosen ones were built.

## A host's directory

| Option | Result |
|---|---|
| Record the keys of the hosts file | It fixes the reported case. It loses data if the daemon still runs in the old directory, or if an older hosts file is given later. |
| Drop the address from the default directory's name | Daemons on several addresses of one machine would share it, and it misses a daemon that was started with `--directory`. |
| **Record what each daemon reports, and begin an epoch after a move** | The abandoned copy has an earlier epoch, which every existing check detects. It costs one restart. |

I first left an outdated hosts file to those checks. The run failed as it should, but had begun an epoch in the abandoned directory. A single host
cannot show that this epoch never started, so the right directory then needed `--force`. `resume` now refuses such a directory before any vote.

## Gaining and dropping mirrors

An epoch that gains mirrors leaves each node on its host. Moving it at once would turn its store into a mirror, which ignores the store's own
watermark, and could put the node on its witness, which it does not ask. The placement is recorded, and the next epoch applies it.

`mirror = false` is refused for a mirrored run. Recovery compares a store with its mirrors only if it then replicates to them, so the first
unmirrored epoch would accept a restored store although a mirror has later commits.

## Daemons that OpenSSH starts

The first idea was a daemon that merely starts no node. It still answers votes and heartbeats, so one surviving host of three would find a majority
and fail over onto it. A dormant run therefore answers only requests for its files.

## Captures during a collection

Downloading to `pcap/HOST/` and moving the last host's files up at the end is not idempotent: a collection that is repeated after that move
overwrites them again. `run.json` therefore records the host of each node's files, and they move down before that host changes.
