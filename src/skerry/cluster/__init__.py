"""Starts, watches and stops workers.

Each machine runs one *agent* for each mesh, which forks that machine's workers and watches them.
Batches flow down a tree from the driver's `Session` through agents to workers; answers flow up.
A *launcher* only has to get agents running: here (`local`), or on Slurm, Ray or Dask (`remote`).
"""
