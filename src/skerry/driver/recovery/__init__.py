"""Bringing a mesh and its arrays back after its workers have gone.

Values never change and no schedule changes a bit, so the graph says how to make every value again.
The `Supervisor` stands between a program and its workers: it starts new ones, and has `replay` run
the part of the lineage that is still needed. `checkpoints` copies values out of the workers, so
that what led up to them can be forgotten, and `policy` says when.
"""
