# How xarray is plugged in

## One chunk for each dimension

xarray reads `.chunks` for three checks that exist for Dask's sake: core dimensions must be one
chunk, variables must agree along a dimension, and Zarr's chunks must be even and lie within ours.
Reporting the real cuts fails all three on ordinary programs. One chunk for each dimension passes
them, and is true in the sense that matters: nothing ever needs rechunking. It leaves xarray's
default of writing that one chunk to Zarr, which is replaced.

## flox

With flox installed, xarray hands it any chunked array, and flox takes ours for NumPy's.

- `use_flox=False` for everyone would slow the same program's Dask and NumPy data.
- Meeting flox's NumPy path through our protocols would flatten, mask and sort the whole array.
- Chosen: tell xarray that our objects do not suit flox. It then takes each group by an integer
  index and reduces it. On a file that reads one group at a time, so it streams with no new kernel.

That means wrapping a few of xarray's private functions. Each wrapper acts only on our arrays, and
each has a test. We first installed them when `.chunks` was first read, on the guess that xarray
reads it before anything else. It does not: a program's first `groupby` still went to flox, and its
first pointwise selection raised. They are now installed as soon as both libraries are imported.

## Workers do not import xarray

The adapter that `from_array` receives can be pickled, and would decode for us. But it hides which
file it reads, so a change could not be noticed, and xarray takes a third of a second and 54 MiB to
import in each worker. The usual stack of layers is translated into our own file and decoders. Any
other is sent as it is.
