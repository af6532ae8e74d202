# Reading a host's replicas before its nodes start

`check_disk` and the proposal of an epoch need the history of every replica. [They decoded all logs](bugs/recovery-scans-logs.md), in one thread of each daemon.
