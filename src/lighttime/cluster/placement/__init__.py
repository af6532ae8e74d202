"""Assignment of nodes and mirrors to hosts."""
