"""Bringing a mesh and its arrays back after its workers have gone.

Values never change and instructions are deterministic, so a `Record` of the batches that were sent
says how to make every live value again. The `Supervisor` stands between a program and its workers:
it keeps that record, starts new workers, and has `replay` run the part that is still needed.
`checkpoints` copies values out of the workers, so that what led up to them can be forgotten.
"""
