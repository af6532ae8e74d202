"""Parallel, resumable in-process replays."""
