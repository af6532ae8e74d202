"""Generators of feasible plans, and the proof that they are feasible."""
