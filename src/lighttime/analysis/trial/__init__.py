"""In-process replays that are measured as they run, and keep no ledger."""
