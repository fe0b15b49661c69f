"""Carrying a job on in a new driver, for `Mesh(resume=name)`.

The script simply runs again. Each call gets one of the `keys`, a digest of all that decides its
bits. That of a user's function cannot be known, so it has none. A driver has a `claim` on the name,
under which the `job` saves its live values and a `record` of its calls and reads. In the next run,
a call in that record is not computed unless it must be, and a saved value gets that as a source.
"""
