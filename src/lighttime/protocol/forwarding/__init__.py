"""Keeps waiting bundles, and assigns them to next hops."""
