"""Converts what earlier releases have left on disk. docs/storage.md lists each conversion."""
