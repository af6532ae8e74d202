"""The epoch record of a run on several hosts, and its agreement by a majority of voters."""
