"""The proposal, ranking and validation of changes to the settings."""
