"""Replays over seeds, settings and loads."""
