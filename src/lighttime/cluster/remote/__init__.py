"""The host daemon and its clients."""
