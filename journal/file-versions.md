# A source is read lazily only if its version was noted before it was described

## The problem

xarray describes a file, and our workers read it later by its name. We first heard of the file in between, so we compared what xarray held with what was stored.
That meant finding xarray's dataset in its callers' frames, guessing its last variable, and searching Dask's graphs by the names of their layers.
Each guess had exceptions that mixed two versions in silence: [other engines](bugs/replaced-while-opening.md), [servers with no ETag](bugs/server-tells-no-version.md),
[delayed functions](bugs/dask-array-read-unchecked.md), [scalars](bugs/scalars-read-unchecked.md) and [virtual datasets](bugs/virtual-source-reads-as-fill.md).

## What was chosen

Since then, [large arrays are listed late, and other engines' local files are read lazily](late-listing.md).

- xarray's wrappers go on as a mesh opens. Each opening leaves a record (`xarray_records.py`), which is checked once the versions of the values have been noted. An opening that fails the check is repeated.
- A file's record is its version from before the opening.
- A Zarr group has no one version. Its record is its metadata, and a digest of each read that xarray made. The check makes those reads again, beneath any cache.
- A NetCDF file's reads are recorded too. They are repeated only if its version cannot be trusted: it has grown, it came as a file object, it has other sources, or HDF5 may have described it from its cache.
- Whatever has no version is read at once by the driver, or refused. `unchanging=True` lets it be read lazily.

## Options that lost

None of these was built, so they have no figures.

| Option | Why not |
|---|---|
| Wrap `plugins.get_backend` | Indexes are read, and variables chunked, after the engine has returned, so it could neither check the whole opening nor repeat it |
| List a Zarr store before xarray opens it | Every opening for Dask would pay for a listing, and an append would change the version of each coordinate's last chunk |
| Put a layer of ours in each lazy variable | Dask's workers would need Skerry for datasets that never meet a mesh |
| Read another engine's file lazily, by its path's version | The engine may read other files, such as an index or the tiles of a mosaic |
| Have the workers read a source with no version | It could be larger than the driver's memory, but would need a copy for recoveries. The driver's read needs nothing new |
| Refuse every file that is newer than the process, if it was opened before the wrappers | It stops a script that writes a file and opens it with no `Mesh`. That opening was checked as it ended, at `set_close`. [What was left, and its fix](bugs/opened-before-any-mesh.md) |

## Figures

Requests to an imitation of S3, to open a consolidated store of 10 arrays, 10 scalars and one coordinate:

| | Dask | 1df7273 | Now | Now, `unchanging=True` |
|---|---|---|---|---|
| Zarr 3 | 5 | 78 | 37 | 15 |
| Zarr 2 | 5 | 101 | 39 | 15 |

Of the 32 beyond Dask's, 10 are listings and 20 read each scalar twice.

Opening 40 NetCDF files of 30 variables took 6.3 s against Dask's 1.7. At 1df7273 it took 6.7 s against 1.5. Those are single runs on a loaded machine, so they show no gain.
In a profile, a third of the time went to the thread that is started for each variable, to time out a silent file system, and a fifth to adding the variable to the graph.

## Wrong guesses

- An index such as `[:]` takes more once a file has grown, so an append looked like a replacement. Recorded indices now have both their ends.
- fsspec's HTTP client passes `refresh=True` on to aiohttp, and reports the `TypeError` as an absent file. Every chunk then had the version 0 before and after a change. A test that changes the store found it.
- A version from before the opening is not enough if the process already has the file open and it has been copied over, as HDF5 shares one cache for an inode.

## What a moved Dask array has lost

Its reads are Dask's own. Those through xarray's engines are checked against their records, and zarr's own arrays against their metadata, unless they were inlined in the tasks.
It is read through any cache that it was opened with, and a chunk that is rewritten during the move is not noticed.
[The second reader](readings/sources.md) has since closed all three.
