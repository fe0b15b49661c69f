"""An allocation that is a Slurm job: a new one, or the one that the driver is already in.

`script` says what is asked for, `job` submits it and follows it, and `step` starts its pilots.
`commands` holds every question that is put to Slurm, and `task` is what runs on each node.
"""
