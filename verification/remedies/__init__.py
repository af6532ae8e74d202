"""Random plans that miss data, and a user's edits to their files."""
