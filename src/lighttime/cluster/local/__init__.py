"""The processes of a run on one host."""
