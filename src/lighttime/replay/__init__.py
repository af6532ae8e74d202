"""The replay service: parallel, cached, in-process replays of a scenario with changes."""
