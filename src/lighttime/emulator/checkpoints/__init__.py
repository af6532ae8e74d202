"""Checkpoints of all nodes of an unpaced run, to which any failure rolls the run back."""
