"""Sorting, and what is done with sorted elements."""
