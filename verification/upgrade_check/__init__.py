"""Opens the runs of earlier releases. See docs/internals/verification.md."""
