# A delayed NetCDF write hung for ever under a Dask `Client`

Kind: hang. State: fixed.

Found by the reader who wrote [this review](../readings/writers-again.md).

## How it showed

A script computed a delayed NetCDF write just after another computation, and never returned. It did so at 212931b too.

## Cause

We write while the client pickles the graph, when it holds its lock on the counts of futures. If a future is dropped meanwhile, the client's own thread waits for that lock.
But xarray's lock on the file is a distributed one, which we ask for through that thread.

## Fix

The client's lock is released for the write, and taken again after it. The graph's own futures have been counted by then.

## Cost

It leans on one more private name of the client's.

## Tests

`tests/io/formats/cases_writes.py`: `a_future_that_is_dropped_during_a_delayed_netcdf_write_does_not_hang_it`.
