"""Conservative time synchronization of node processes, on one host and between hosts."""
