"""Compares the delivered bytes of the default configuration with those of simpler ones."""
