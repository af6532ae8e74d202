"""Converts what earlier releases have left on disk. See docs/internals/storage.md."""
