"""The sharded driver: an in-process replay whose nodes are divided among several processes."""
