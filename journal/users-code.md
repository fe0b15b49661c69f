# Users' functions are black boxes

This supersedes two parts of [chunks as labels](chunks-as-labels.md): the trial of a function, and labels by name.

## What was wrong

`apply_ufunc` tried a function on made-up data, whole and in halves, and cut it freely if the two agreed.
The made-up data had no gaps and was 25 long, so filling gaps, or looking 30 days back, passed for
elementwise. With any core dimension there was no trial, and the chunks were ignored altogether.
Labels came from a table of names, and failing that from matching lengths, which `rot90` and `diagonal` defeat.
Workers imported the user's modules for themselves, once, with the user's folders last on their path.

## Chunks

Operands with chunks get exactly those, through the machinery of `map_blocks`. The hard case is an array that has none.

| Option | Why not |
|---|---|
| Cut it anywhere | `x.chunks` says that it is one chunk, and packages such as xrft rely on that |
| Always one block | A loaded array of 3 TB could no longer be given to any function, even one that names its core dimensions |
| Chosen for xarray: one block up to 64 MiB. Above that it is cut if core dimensions are named, and otherwise refused | |

So one trap is left, and is documented: a large array without chunks, and a function that names some dimensions
and also relies on another. `sk.apply_gufunc` states in its own contract that the other dimensions are a batch.

Each operation now declares how its results inherit labels, and those built from others inherit through them.
Deriving labels from the rules was considered. Only a third of the rules have labels, and selections of unread files bypass them.

## Code

| Option | Why not |
|---|---|
| Send the path, and reload a module whose file has changed | It misses a setting changed at run time, and a replay after an edit would run the new code |
| Register the user's modules with cloudpickle | That is global, so it would change Dask's pickles too, and it sends every attribute of a module, including those that cannot be pickled |
| Chosen: send by value what the code names, and nothing else | It uses two private functions of cloudpickle's |

Installed packages are still imported, and only their versions and the plain values that the code names are compared.

**What failed.** By value alone refused modules that had worked before: a `singledispatch` function or an open database cannot be
pickled, and an accessor that is registered at import was missing. So workers also import each module for its effects, and what cannot
be sent is imported and compared. A digest of the file would not do for that, since a file may have been edited and not reloaded.

## What it costs

Exact chunks are padded to one shape, which takes copies. For 365x360x500 doubles on 2x2, on a busy machine, a second call with
chunks of 50 by 100 went from 0.33 s and 2.05 shards to 1.14 s and 3.67. With chunks along one dimension it went from 0.34 s to 0.42 s,
and from 0.49 s to 0.64 s. A rule that cuts shards at the chunks' edges would avoid the copies, and was not built.
