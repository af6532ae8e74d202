"""`lighttime links`: the links of a scenario, applied to the UDP datagrams of other software."""
