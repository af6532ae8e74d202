"""Analysis of the planned contacts before a run."""
