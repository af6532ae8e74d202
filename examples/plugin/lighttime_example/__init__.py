"""Example plugins for lighttime."""
