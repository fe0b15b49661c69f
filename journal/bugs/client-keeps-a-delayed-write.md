# A delayed write under a Dask `Client` kept its arrays until the garbage collector ran

Kind: promise. State: fixed.

Found by a developer of the writers.

## How it showed

After `to_zarr(compute=False).compute()` under a `Client`, the script dropped the dataset, and the workers still held its arrays. That breaks P102.

## Cause

A client may pickle one graph several times, and the write must be made only once. So it remembered the frame of the client's call, and that frame held the graph, which held the write.

## Fix

`api/adapters/writing.py`. The outcome is kept in that frame, and the write keeps nothing. A write that fails still has its arrays held by the error's traceback, as any call does.
Dask 2024.8.0 itself keeps any graph's data until the collector runs, with no Skerry in the script. 2024.12.1 does not.

## Cost

None.

## Tests

`tests/io/formats/cases_writes.py`: `a_delayed_write_under_a_client_frees_its_arrays_without_the_garbage_collector`.
