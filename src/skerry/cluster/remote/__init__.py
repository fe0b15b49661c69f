"""Launching agents on machines that Slurm, Ray or Dask hands out.

The engine owns the queue, the placement and the limits. It gives a mesh an *allocation*, which is
a Slurm job, a Ray placement group or cores of Dask's workers, and starts one *pilot* on each
machine of it. A pilot starts that machine's agent whenever the driver asks, so a recovery need not
go back to the engine.

A *holder* keeps the allocation for as long as the driver's link to it is open. Except on Dask, it
is outside the analyst's process, which therefore never imports Ray, and outlives Ray's head.

    launcher ── holder ── the engine ── pilots
       └────────────────────────────────┘ └── agents ── workers
"""
