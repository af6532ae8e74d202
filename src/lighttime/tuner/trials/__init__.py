"""What only the tuner adds to the replay service: hosts, node processes and other software."""
