"""Reads the state that earlier releases have left on disk."""
