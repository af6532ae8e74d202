"""Conversions of the files of earlier releases."""
