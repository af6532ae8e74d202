"""Checks what live clients observe under faults against docs/internals/history-check.md."""
