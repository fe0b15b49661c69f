"""Doing part of a batch one panel at a time, so that its large values are never whole.

`columns` and `stretches` are ways to choose the panels, and `copying` repeats the work for each.
"""
