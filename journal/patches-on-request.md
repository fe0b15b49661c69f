# Patching other packages only on request

## The problem

Touching any name in `sk` installed an import hook that replaced 235 functions in 14 packages. In a program
with no array of ours, SciPy's `svd` could no longer be pickled and xarray's indexing was slower. Without
Dask, merely installing us made a plain `xr.open_zarr` start workers, since xarray takes the only chunk manager
that it finds.

## What we chose

There are now three levels: nothing on import, xarray's and flox's patches when xarray is first given one of our
arrays, and the rest by `sk.compat.enable()`. A module of wrappers only declares them, and a switch puts them in and
takes them out.

Microseconds of processor time for a NumPy-backed 10 x 10 array, best of 25 on a busy machine:

| | `isel` | A slice of a `Variable` | `where` |
|---|---|---|---|
| Without Skerry | 10.3 | 6.3 | 52 |
| Before, once imported | 20.7 | 18.8 | 88 |
| Now, once imported | 10.4 | 6.3 | 53 |
| Now, once xarray has had one of our arrays | 13.2 | 9.2 | 66 |

The last row is lower than the second because the search for our arrays now remembers each type. Switching on
takes 0.05 s, with the hashing of sources.

**How we learn that xarray has our array.** `.chunks` was tried before, and is read too late. The chunk manager is not
asked by `xr.DataArray(x)`. But xarray looks for `__array_function__` on whatever it is given, so that is a descriptor
which looks at its caller until xarray has once been that. From then on `disable()` leaves xarray's patches alone, as
without them an outer assignment to an existing object would silently be a pointwise one.

**Not being the only chunk manager.** `available` is read once and cached, so it cannot depend on whether we are asked
for. A second entry point that recognises nothing, and exists only without Dask, makes xarray fall back on its option.
Someone with Cubed and no Dask must now set that option too; we found no way round that.

**The foundations are not patched where they are defined.** Dask's exported names are bound anew, xeofs gets an
overlay of `scipy.linalg`, and three patches became behaviour of our own array, which declines SciPy's sparse product,
does not wait for Pint's error text, and tells Dask and Numba what to do. Those look at the caller's frame, which is no
prettier than a patch, but changes nothing for anybody else. One thing was lost: `zarr_array[...] = x` now goes through the
driver a chunk at a time.

## Editing `.values`

A write to the copy must show in the array or raise. We considered a subclass that raises with the cure, which would leak
into every user's results and still fail in Cython; and a writable copy whose checksum is compared at the array's next use, which
holds the array on the workers and raises far from the write. Neither was built. The copy is read-only while the array or any view
of it lives, and becomes writable when the last has gone, which for `x.mean("time").values` is at once. The review found that
two copies of one array would then miss each other's writes, so only a sole copy is unlocked.

## Beside a Dask client

`open_mfdataset(parallel=True)` runs our `from_array` in Dask's workers, possibly before this process has loaded Skerry at
all, so no patch here could turn that off. There it returns a lazy selection that joins the mesh as the client unpickles it. A
delayed write is the mirror image, and writes as it is pickled. The review found that it then wrote only once however often it was
computed; it is now keyed on the client's call.

## The list, back to 50

It had grown to 57, though it may only shrink. Three wrappers were retired. xarray's three indexing methods are all reached through
`apply_indexer`, which we wrapped already, and `set_with_indexer`. xarray-regrid's weights already met our wrapper of `apply_ufunc`,
which had only to leave sparse ones on the driver. The other four entries went by giving one wrapper to two functions that need the same
thing. That shortens the code and the list, but **those eight functions are all still replaced**.

**`dask.compute` without `enable()`.** Dask takes an xarray object for a collection only if `__dask_graph__()` gives a graph, and xarray
asks that of the array inside. But the same test makes xarray take that array for Dask's own, in its chunk managers and in every
`is_duck_dask_array`. So Dask's protocol cannot be had for `compute` alone, and the patch stays behind `enable()`.

**All of a library's patches, or none.** A campaign pressed Ctrl-C while the wrappers' modules were being imported. xarray was already marked as
patched, so its writers stayed unwrapped, and a failed append left fill values. A failure now takes out what was put in, and the next array tries again.

**A crash that was not ours.** One of xclim's examples crashed on plain NumPy arrays, and then in a script with no Skerry in it, every time.
Three processes had first imported xclim at once, and the times on Numba's cached kernel and its cached wrapper showed different writers. That test now imports it under a lock.
