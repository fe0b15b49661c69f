# A function of blocks gets the chosen chunks, or is refused

## The problem

A function of blocks can give another answer for other blocks, so its blocks must be Dask's. A study found that our chunks differed from Dask's after 16 of 40 common steps of xarray's, in silence.
Dask's own logic cannot be asked, since xarray takes other steps for Dask than for us. Joined files of over 64 MiB also had hidden *parts*, which `map_blocks` saw and `chunks` did not.

In the other direction, we obeyed chunks that nobody had chosen. A function along time on an archive of maps got the whole archive as one block, because the file's chunks had latitude and longitude whole.

## Options

| Option | Outcome |
|---|---|
| Imitate Dask further | Tried for two rounds. Each rule had exceptions, and Dask's change with its version |
| After any step that is not known to be exact, mark every dimension as a guess | The study's prototype. After a monthly anomaly, `.chunk(time=-1)` would not be enough. It also turned a dimension without chunks into one chunk for `to_zarr` |
| Mark only the dimensions that the step changes | Chosen. The exceptions, for which Dask cuts the other dimensions too, are windows, quantiles, `roll` and xarray's `apply_ufunc` along a dimension that is in several chunks |

## The design

The type of a label says where it came from: a plain tuple is the user's, `Unchosen` is a file's, and `Guessed` is ours. `chunks` shows those types, so they survive when xarray hands them back.
An operation that is not known to be exact makes a guess of each label that it has changed or lost. So a forgotten rule gives a refusal.

`map_blocks`, `blockwise` and xrft's segments refuse a guess. `apply_ufunc`, `apply_gufunc` and `map_overlap` take it, and so flox's cohorts and the rows of a reshape are still worked out for them.

Chunks that nobody chose give way when they would make a block of over 64 MiB, and the caller has named the dimensions that matter. A block that is one chunk of a file never does.

## Results

`tests/integrations/test_blocks_after_steps.py` has 101 steps under five chunkings. Of those 505 pairs, 110 had other chunks than Dask's, and all 110 are now refused.
So are 107 that happened to agree. The other 288 run, with Dask's blocks, and 32 of the steps are never refused.

## Wrong guesses

- The first version trusted the other dimensions after `interp`. The table showed that Dask cuts them anew whenever it must join a core dimension. It also showed that Dask's `roll` does not restore its chunks.
- To let every large unchosen block give way would have cut a stored map of 70 MB, which a function with only longitude as its core had always got whole.
- To show joined files as chunks made a stencil along longitude need 448 MiB a worker, where it had streamed. The study accepted that. It now streams again, since its depth names no dimension that is in several chunks.
